# One large file: what the machine allows

Three targets concern a 2 GiB image, of which each site stores 1.5 GB: a first backup in 1.2 s, a restore in 0.9 s,
and an erasure with its cleanup in 0.3 s. Earlier work had guessed at their limits from the product alone. This time a
small program first did only the disk's part of each. All figures are from quiet 32-core machines with ext4 (no
journal, mounted with `discard`) on one virtual disk, three runs each, unless they say otherwise.

## The first backup: missed

| The disk alone: 3 GiB in 192 files, 48 writers | Seconds |
| --- | --- |
| A sync after each shard of 380 KB | 1.61 to 1.72 |
| The same, preallocated | 1.52 to 1.62 |
| The same with `O_DIRECT` | 1.84 to 1.91 |
| A sync after four shards | 1.18 to 1.37 |
| One sync for each file | 1.04 to 1.19 |

The product makes about 5,000 such syncs, and uses 46 processor seconds, which is 1.45 s of the 32 cores. So each of
the two alone rules out 1.2 s. A batch takes about 105 ms: 13 for its query, 17 to seal, and 70 for its put, of which
35 are the slowest of six shards' syncs and 15 the log. About 30 batches fit in the client's memory.

| Attempt | Seconds |
| --- | --- |
| 0.1.0, six runs | 2.36 to 3.29 |
| One sync at a time on each node, not three | 2.36 to 2.55 |
| Batches of half the size | 2.52 to 2.83 |
| 32 threads for each node, not 8 | 2.58 to 2.65 |
| 180 MiB of buffers, not 108 | 2.14 to 2.37 |
| 400 MiB | 1.91 to 2.11 |
| Sealing while the query is out, and puts received into memory that is used again (kept), nine runs | 2.34 to 2.54 |
| The same with 132 MiB of buffers | 2.31 to 2.47 |

The kept change is within the noise: the time that a batch no longer waits for its query, it waits for the disk. The
backup after 3% of the pages change has gone from 0.86 to 0.92 s to between 0.71 and 0.83. With 156 MiB of buffers the client peaked at 297 MB, which is too
near its 300. The nodes' profile is flat: checking chunks 17%, writing to the network 18%, reading from it 15%,
writing and syncing shards 11%, checksums 6%.

### After 0.2.0

Two quiet machines of an older kind, three and four runs in turn. CPU is seconds of the client + the nodes.

| First machine | Seconds | CPU |
| --- | --- | --- |
| 0.2.0 | 3.03 (2.79 to 3.77) | 17.8 + 38.7 |
| The client's buffers in huge pages, and zstd's fast copies (kept) | 2.90 (2.77 to 2.98) | 18.0 + 37.5 |
| And shards written with `O_DIRECT` from huge pages | 2.68 (2.56 to 2.90) | 17.3 + 34.4 |
| Or twice the buffers, as a bound | 2.52 (2.44 to 2.65) | 20.0 + 35.5 |
| Both, with batches of 6 MiB | 2.47 (2.41 to 2.78) | 18.5 + 30.3 |

| Second machine | Seconds | CPU |
| --- | --- | --- |
| 0.2.0 | 2.39 (2.30 to 3.22) | 15.8 + 32.1 |
| One stock of large buffers on each node (kept), and huge pages for its heap | 2.36 (2.17 to 2.47) | 15.7 + 28.7 |
| And sealed batches share their buffers (kept) | 2.06 (1.94 to 2.24) | 15.8 + 28.3 |
| And one sync at a time on each node (kept) | 1.95 (1.84 to 2.08) | 15.8 + 26.7 |
| Three syncs, and 124 MiB of buffers | 2.04 (2.00 to 2.24) | 17.3 + 27.7 |

- A seventh of all CPU time went on touching fresh memory at the nodes. Each `sync.Pool` kept a buffer of each size for each core,
  and the coder's grew step by step. With one list of spares for the process (`internal/huge`), that is 4%.
- Direct shard writes leave nothing in the cache, so the restore that followed took 1.43 s instead of 1.20. They were not kept.
- zstd's decoder wants 32 spare bytes after its output, and was given 16, so it used its slow copies nearly always.
- Blocks of 128 KiB instead of 64, to spare zstd its history on larger chunks, saved no time and cost 0.6% in space.

What remains is the disk, which on the second machine needs 1.1 s for three times the data with one sync for each file, and 1.5 s
with one for each shard; and 42 processor seconds, or 1.3 s of the 32 cores. Their profile is flat: zstd a quarter, SHA-256 at
client and gateway a tenth, AES for chunks and 4.6 TLS crossings a tenth, the scheduler a tenth. Four times the peers leaves
neither any room.

## The restore: missed narrowly

| The disk alone: 2 GiB into one file, synced | Seconds | Processor seconds |
| --- | --- | --- |
| Buffered behind a mutex, 290 KB at a time (0.1.0) | 1.01 to 1.05 | 1.5 |
| The same in aligned pieces of 2 MiB | 0.64 to 0.72 | 0.8 |
| `O_DIRECT` after `fallocate`, 32 at once | 0.72 to 1.12 | 0.2 |
| `O_DIRECT` without `fallocate`, so one at a time | 1.03 to 1.24 | 0.3 |

Both fast ways need whole blocks, and chunks end anywhere. Aligned buffered writes are a little faster here, but they
need 2 GiB of fresh pages. On a virtual machine that had not touched that memory yet, whole restores took 4.6 to 6.4 s
where later ones took 1.3. Direct writes need none, and a restore's cache is of no use to anybody, so they are used.

- The holes must be known before room is reserved, so the file's list of chunks is read twice. It is 0.1% of the data.
- A block that two batches share is written by whichever comes second. Blocks beside holes and at the end are written
  the ordinary way after the last direct write, so the two kinds never meet.
- Only a file system that states its alignment gets direct writes. A resumed restore uses none.

Nodes spent 13% of a restore in page faults and 10% in the allocator, since each byte passed through three fresh
buffers. Replies are now lent and returned. That is safe to try on this path, because the client hashes all that it gets.

| The whole restore | Seconds |
| --- | --- |
| 0.1.0, six runs | 1.29, 1.34, 1.47, 3.31, 6.21, 6.39 |
| Buffered writes of 2 MiB, not aligned | 1.17, 2.44, 4.57 |
| Direct writes and lent replies (kept), six runs | 1.04 to 1.24 |

### After 0.2.0

We had taken 0.7 to 1.1 s for the disk's limit. It was the limit of small pages: a direct write reaches a virtual disk as one
piece for each stretch of contiguous memory. On the first machine above, the same 2 GiB took 1.28 to 1.53 s from small pages and 0.45 to
0.74 s from huge ones.

| | First machine, s | Second machine, s |
| --- | --- | --- |
| 0.2.0 | 1.54 (1.52 to 1.56) | 1.23 (1.14 to 1.28) |
| Write buffers in huge pages | 1.20 (1.10 to 1.25) | |
| And 48 workers, with a higher memory limit | 1.22 (0.97 to 1.32) | |
| And 64 workers, likewise | 1.43 (1.32 to 1.43) | |
| Replies and 1 MiB write buffers from one stock | | 1.16 (1.05 to 1.28) |
| And 48 workers | | 1.17 (0.97 to 1.33) |
| And writes of 2.25 MiB | | 1.04 (0.96 to 1.26) |

More workers at first only fed the collector: nearly every reply was allocated afresh, with 20 collections in a restore, where
there are now 4. Buffers from the common stock then turned out to be in huge pages less than half of the time, since their
neighbours had been touched first. So the last row was kept with its write buffers cut from one slab of 45 MiB.
[The figures](figures-0.3.0.md#against-other-tools) have the result.

What remains is the disk's 0.5 s, and as much in processor time. They overlap only as far as the client's 300 MB let it fetch ahead:
with the writes left out, a restore took 0.6 s with 20 workers and 0.5 s with 48.

## Erasure and cleanup: missed

We expected that the erased backup's packs could simply be unlinked, and segments that are wholly dead are. But here a
later backup keeps 92% of the chunks, and the dead ones lie in every segment. The two cycles take about 0.1 s, with no
idle wait; the rest is the rewrite.

| The disk alone: 192 files of 16 MiB, with 14,400 dead stretches of 16 KB | Seconds | Frees the space |
| --- | --- | --- |
| Copy what lives and remove the old file, as the product does | 1.44 to 1.55 | Yes |
| Of that, removing the files, which discards their blocks | 0.51 to 0.59 | |
| Copy over the file that was emptied last, and remove only the last one | 1.04 to 1.32 | Yes |
| Punch out each stretch | 1.47 to 1.51 | Yes |
| Write zeros over each stretch | 0.37 to 0.40 | No |

The product takes 1.2 to 2.0 s, and 1.5 to 1.8 s with one rewriter on each node instead of four. No way reaches 0.3 s.
Zeroing comes near, but `gc --wait` would then free nothing. Writing over emptied files saves a quarter. It was not
built into the store: it would give up the rule that stored bytes are never overwritten, and needs a truncation that
the file system of the crash tests lacks.

### A second look

The edits crowd into the file's first tenth, so the two ways might be mixed: copy the files with many dead stretches, and punch the
rest. The same small program, with 13,000 stretches placed as the edits are (271 in the first file of sixteen, 28 in the last), on another quiet machine:

| The disk alone, with a closing `sync` | Seconds |
| --- | --- |
| Copy what lives, as the product does | 1.77 to 1.85 |
| The same with `copy_file_range` | 1.86 to 1.99 |
| Punch out each stretch | 1.29 to 1.58 |
| Copy files with over 100 stretches, and punch the rest | 1.02 to 1.14 |
| The same with over 60 | 1.00 to 1.41 |
| Write zeros, which frees nothing | 0.57 to 0.71 |
| Only remove the files | 0.57 to 0.65 |

The mixture saves two fifths, and is still over three times the aim. It was not built. A shard's table holds pieces of the dead chunks' IDs,
so it would have to change in place or move, which is a new format with a rule for torn writes. On this disk even zeroing the
dead bytes takes twice the aim. Only leaving them there would meet it, and `gc --wait` promises to compact.
