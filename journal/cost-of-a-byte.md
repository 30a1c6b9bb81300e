# What a byte costs the processors

At real size a night is made of bytes. In 0.5.0 the nodes of both sites spent about 17 CPU seconds on each new GB, 1.6 on a GB that
was stored already, and 5 on a restored one. The aims were 0.56, 0.31 and 0.5 of those, with TLS, R1, every checksum and the client's
300 MB kept, and with no change of protocol or format. **The changes here miss all three.**

Each run makes a cluster of 16 nodes, warms it, and backs up 0.75 GB of random bytes, then the same from a second source. It then
restores them and compares. Everything ran on three cores of a virtual EPYC whose other cores were overloaded. The same program gave
figures 20% apart, so old and new ran in turn, and every run is listed.

## The roofline

An earlier profile, on a slower Xeon, in CPU seconds for each GB:

| Nodes | New | Its floor | Restored |
| --- | --- | --- | --- |
| TLS, with its copies | 4.0 | 2.8 | 1.3 |
| Sockets | 2.0 | 1.7 | 0.7 |
| Files | 1.8 | 0.6 | 0.2 |
| CRC | 1.5 | 0.25 | 0.2 |
| Other copies | 1.5 | 0.1 | 0.6 |
| R1 | 1.4 | 1.25 | |
| Reed-Solomon | 0.4 | 0.15 | |
| Calls, scheduler, log, index and memory | 3.4 | | 1.8 |
| All | 15.9 | 6.9 | 4.9, with a floor of 1.9 |

For each new byte the nodes send 3.6 and write 3. A restore sends 1.9. A chunk that is stored already costs them only calls.

## What each change gains

Each row adds one change to the row above, unless it says otherwise.

| Nodes' CPU seconds for a GB | New | Stored already | Restored |
| --- | --- | --- | --- |
| Before (4d7ddba4) | 17.4, 14.4 | 2.04, 1.64 | 4.40, 5.13 |
| Replies and the twin's packs are sent without a copy (4a47724a) | 18.4, 15.4 | 2.51, 1.77 | **3.05, 3.38** |
| A floor of 64 MiB for the heap (0262e294, removed) | 15.1, 14.7 | 1.87, 1.95 | 3.05, 3.25 |
| In its place, spare buffers outlive one collection (f7ce8d3f) | 15.7, 15.4, 14.8 | 1.85, 1.63, 1.95 | 3.35, 3.33, 2.77 |
| Queries of up to 18 MiB (ca2b306f) | 13.6, 14.0 | **0.85, 1.07** | 3.23, 3.76 |
| Packs of 8 MiB (e6a60b2a) | **12.5, 11.6** | 0.95, 0.84 | 3.75, 2.67 |

Later, in turn with the release:

| | New | Stored already | Restored | The client: new, restored |
| --- | --- | --- | --- | --- |
| 0.5.0 | 13.6, 12.9, 13.5 | 1.56, 1.65, 1.99 | 4.68, 3.65, 4.15 | 2.64, 2.33, 2.39; 2.31, 1.83, 2.08 |
| All changes | 12.4, 12.1, 12.5 | 0.99, 0.84, 0.89 | 3.55, 3.39, 3.07 | 2.67, 2.91, 2.97; 2.33, 2.36, 2.13 |

By the medians that is 0.92, 0.54 and 0.82, which is less than the first table promised. The client looks dearer here. A pair of profiles of 1 GB
did not confirm that: the client took 2.87 s before and 2.72 after, and the nodes 13.6 and 11.7. The client's page faults did rise, from 5% to 8%.

Three more pairs followed, with [the pack coded in one pass](pack-coding.md) too. The machine grew quieter after the first.

| | New | Stored already | Restored | The client: new, restored |
| --- | --- | --- | --- | --- |
| 0.5.0 | 13.1, 13.6, 12.7 | 1.45, 1.59, 1.45 | 4.35, 3.84, 3.55 | 2.36, 2.63, 2.24; 2.43, 1.87, 1.80 |
| 4d7ddba4, beside the last two | 13.5, 13.6 | 1.60, 1.49 | 3.73, 4.13 | 2.64, 2.48; 1.81, 2.05 |
| All changes | 14.1, 11.2, 10.6 | 0.80, 0.65, 0.60 | 3.13, 3.00, 2.35 | 2.93, 2.55, 2.60; 2.53, 2.15, 1.63 |
| Text: 0.5.0, then all changes | 8.0, 7.7 | 2.20, 1.34 | 1.80, 1.64 | 8.08, 8.14; 2.80, 2.90 |

These medians give 0.85, 0.45 and 0.78. The client's backup of random bytes was dearer in five pairs of the six, by about 0.4 s a GB. The cause is not known.

**Sending without a copy.** A message lends its large field, and the connection encrypts from where that lies. A reply then keeps its
memory until it has left, so the gateway copies one that holds more than it is charged for. `wire.LendField` copies the other fields by
reflection, since a list written by hand would silently drop the next field that is added. I expected a gain for backups too, and saw none.

**The heap.** A node's live heap is a few MB, so a few packs started a collection, which dropped every spare buffer. A floor stops that, but every node
pays for it, and a thousand may share a machine. Keeping spares for one more collection did as well, and holds nothing on an idle node.
Neither gain is above the noise here; the earlier trial of the floor took a restore from 5.0 to 4.1. A busy node now peaks at 109 to 136 MiB, against 73 to 112, larger packs included.

**Queries.** A query costs about 5 ms of the nodes' CPU, whatever its size. The earlier trial made every buffer four times as large, which needed 500 MB, and would leave
work for only six compressors. Now several groups of 3 MiB share a query, and each is then sealed by itself.

**Packs.** A pack costs twelve synced writes, two log entries and calls to the index. 8 MiB is the most that a put may hold. The client sends
such puts only while they are answered quickly, and a node whose disks miss their deadlines halves them again. Shared and merged packs stay at 4 MiB.
What this does to a restore storm on slow disks, and to one backup's speed on many cores, was not measured.

My first version let the last put fill all 8 MiB before the tree's drafts were added, and the gateway refused such a backup. The tests'
stand-in gateway did not count the drafts, so only a measurement found it (367dd0a9).

**Reads between cells** now use pooled memory at both ends. On 48 nodes, three restores of 1 GB in a row cost 5.6, 4.5, 4.6 and 5.3, 4.8, 5.2 before, and
4.9, 3.6, 3.8 and 4.8, 3.3, 4.2 after. One restore of 0.6 GB on a new cluster was dearer: 6.4 and 5.6, against 4.6. I suspect the first touch of huge pages.

## What bounds the rest

The profile of new bytes is now flat: AES 17%, switching and waking threads 14%, writing and syncing shards 11%, sockets 8%, CRC 7%, copies 7% and SHA-256 5%.
`crypto/tls` cannot be given a faster AES, and copies each record at both ends. In a first restore, 16% is the first touch of memory, most of it where the gateway joins
the pieces of chunks. Sending the pieces as they came would save about a tenth at first and a twentieth later. It was [tried later](#the-nodes), and removed.
Chunks that are stored already need larger queries still, and the client must hold a chunk's plain bytes until it has the answer.

## The client's memory

On three threads, a backup of 60,000 files peaks at 264,000 to 267,000 KiB, against 261,000, and its restore is unchanged.
With 32 threads forced onto the three cores, the collector falls behind, and a restore of those files and 1 GB more peaked at 270,000 to 306,000 KiB. The client of 0.5.0 took 276,000 to 289,000 on the same
packs, and 262,000 in one run on its own. So the limit has no slack left there, and wants measuring on 32 real cores.
I blamed the kept spares, and took them out of the client, but the peak stayed. A soft limit of 190 MiB made it worse (287,000 to 332,000), since about 200 MB is live.

## A restore of many small files

0.5.0 took 1.9 s for 58,000 files on 32 cores, where 0.4.0 took 1.2. It had added two walks over the whole staging, each with a `statx` for every file, on one goroutine,
after all other work had ended. On ext4 they took 0.28 and 0.30 s here.

One noted how the files looked, and went when [a stopped restore came to roll forward](restore-rolls-forward.md). The other counts the entries, to notice that another program has removed some.
It now takes their kinds from the folders' listings, on up to nine goroutines, and took 0.13 s on the three cores. The time from the last write to the end was 0.10 s in 0.4.0, 0.63 in 0.5.0, and is 0.22.

A backup of those files is no slower than in 0.5.0: the client took 8.9 s against 9.5 in a pair of profiles, and an unchanged backup 0.26 to 0.32 s against 0.27 to 0.28.

## What packs of 8 MiB cost the client

A file of 2 GiB of random bytes was backed up once and restored three times, on 16 nodes in memory, in three alternating rounds.
The 32 cores were overloaded by other work, so only the client's CPU and its peak memory mean anything.

| | Backup, CPU s | Restore, CPU s | Restore's peak, KiB |
| --- | --- | --- | --- |
| 0.5.0 | 6.8 to 7.3 | 6.0 to 6.9 | 253,000 to 279,000 |
| With packs of the old size | 7.3 to 7.6 | 6.5 to 7.3 | 256,000 to 275,000 |
| With packs of 8 MiB | 6.9 to 8.3 | 6.3 to 7.8 | 256,000 to 279,000 |

One earlier restore of large packs peaked at 289,000 KiB, which is just under the limit of 300 MB.
The client seems to spend about a tenth more than in 0.5.0, of which the large packs explain perhaps half. The cause was [found later](#the-clients-restore).

## The client's zstd

It is 59% of a backup of real files. On 73 MiB of them, in chunks of 40 to 90 KiB, three runs each:

| | CPU seconds for a GB | Size |
| --- | --- | --- |
| **zstd's fastest level, as it is** | 3.5 to 3.7 | 0.407 |
| With the library's larger buffers | 3.8 to 4.2 | 0.407 |
| Built with a profile (PGO), against 3.8 to 4.5 in turn | 3.3 to 3.9 | 0.407 |
| Without entropy coding | 2.9 to 3.9 | 0.457 |
| Snappy's match finder, converted to zstd | 3.3 to 3.7 | 0.417 |
| S2, and its better level | 1.1; 2.2 to 2.7 | 0.489; 0.458 |
| The C library at level 1, on a like sample, once | 2.7 | 0.412 |

Nothing changed. Even the C library, which needs cgo, is only a quarter faster. A profile may save a tenth, but is a binary file that goes stale, and makes each build compile everything again.
S2 is three times as fast, for a fifth more disk and a new format.

## A second attempt

8291fbc0 and the new code ran in turn on an idle machine of 32 cores, with 16 nodes and 1 GB of random bytes. The new code also had [the index's hubs](index-hubs.md).

| CPU seconds for a GB | Before | After | After, without cold shards and pieces | Aim |
| --- | --- | --- | --- | --- |
| Nodes: new | 29.9, 17.5, 16.9 | 16.5, 16.2, 16.3 | 16.3, 15.5, 17.5 | 10.8 |
| Nodes: already stored | 0.97, 1.04, 1.09 | 1.17, 1.14, 1.23 | 1.17, 1.14, 1.33 | 0.74 |
| Nodes: restored | 4.32, 4.35, 4.57 | 4.26, 4.49, 4.54 | 4.46, 4.52, 4.95 | 2.9 |
| Client: new | 4.37, 3.66, 3.72 | 3.68, 3.73, 3.68 | 3.79, 3.62, 3.93 | 3.59, as in 0.5.0 |
| Client: restored | 3.33, 3.60, 3.75 | **2.70, 2.53, 2.45** | 2.70, 2.75, 2.84 | 2.92, as in 0.5.0 |

**The client's restore is mended. The nodes gained next to nothing, and miss all three aims.** A GB that is already stored became a tenth dearer, and the cause was not looked for.

### The client's restore

The cause was in the packs, not in the restoring program: the client of 0.5.0 was as slow on them. Several groups share a query, and each was packed when its sealing ended, so a pack held stretches from far apart in the file.
The restore's plan took that for an aged backup. It fetched such a pack whole, and copied every chunk to keep it for later.

| Three restores each, with 32 threads on four cores | Page faults, thousands | Kernel, s | Peak, KiB |
| --- | --- | --- | --- |
| 0.5.0, on its own packs | 52 to 76 | 0.63 to 1.02 | 263,000 to 278,000 |
| 0.5.0, on the new packs | 81 to 124 | 1.40 to 1.54 | 258,000 to 298,000 |
| Before, six restores | 90 to 135 | 0.99 to 1.94 | 278,000 to **316,000** |
| A step reads its own share of a pack, if that is 1 MiB or more (daefd82a) | 43 to 49 | 0.84 to 1.20 | 265,000 to 271,000 |
| In place of that, puts are filled in order (28d42753) | 31 to 38 | 0.57 to 0.89 | 266,000 to 275,000 |
| Both | 18 to 22 | 0.53 to 0.72 | 268,000 to 273,000 |

So the limit of 300 MB had in fact been passed. Packs stay at 8 MiB.

A restore of 61,988 real files took 1.15 to 1.51 s before and 1.20 to 1.28 s after, on the idle machine, in six runs each. So [the earlier change](#a-restore-of-many-small-files) had already brought back 0.4.0's 1.2 s.
On four cores, 70,000 entries took 3.1 to 3.7 s with 0.4.0 and 2.9 to 3.8 now.

### The nodes

| Tried | Result |
| --- | --- |
| Parity, and all shards at the other site, leave the page cache once they are synced (f2ae649e) | Kept. On a virtual machine that hands free memory back to its host, a new GB fell from 18.6 and 17.6 to 14.7 and 14.5, and the restore after it rose from 3.5 to 4.1. On the idle machine, which keeps its memory, it changes nothing. A restore of fresh data at the other site now reads the disks. |
| A restore's chunks are sent in the pieces that their shards hold (b58c8b9d) | Removed. It gained 0.03 to 0.4 s, which is less than runs differ. |
| Socket calls of 960 KiB, in place of 240 (4de346ff) | Removed: 15.7 and 13.3, against 15.9 and 13.1 |
| Socket calls that Go's scheduler does not see (4de346ff) | Removed: 18.3 and 12.9 |
| Two threads for each node, in place of eight | Nothing: 16.9 and 12.9 |
| Waking a reader only for a whole shard, with `SO_RCVLOWAT` | Not built. A slow link would then look silent. |
| Direct writes | Not built. With cold shards, buffered writes are 9% of the profile, and alignment needs a change of format or a copy. |

The three trials with sockets and threads ran on four saturated cores, where threads seldom sleep. So they were repeated, in turn, on the idle machine:

| Nodes' CPU seconds for a GB | New | Already stored | Restored |
| --- | --- | --- | --- |
| 8291fbc0 | 30.9, 16.7, 16.6 | 1.02, 1.01, 1.06 | 4.22, 4.20, 4.22 |
| 4de346ff, with its trials off | 16.5, 16.0, 16.2 | 1.36, 1.31, 1.20 | 4.82, 4.37, 4.36 |
| Socket calls that the scheduler does not see | 15.5, 15.7, 15.5 | 1.10, 1.23, 1.17 | 4.26, 4.34, 4.20 |
| Socket calls of 960 KiB | 15.4, 17.1, 16.5 | 1.17, 1.12, 1.11 | 4.75, 5.02, 4.14 |
| Two threads for each node, and for the client | 13.9, 14.7, 12.5 | 1.00, 1.18, 0.85 | 3.89, 4.07, 3.47 |

The first gains 4%, which did not seem worth an unsafe path for one system under every call. Two threads gain 14%, but slowed the client too, so that run does not say what the nodes' share is. It is the best lead.
In both sets of runs the first was on a new machine, whose memory had never been touched. That probably explains its 30 s.

What is left of a new GB, in one profile: AES 17%, switching and waking threads 13%, writing and syncing files 14%, sockets 13%, copies 8%, CRC 6% and SHA-256 4%. Three quarters of the copies are in or beside `crypto/tls`.
A pack causes about 900 context switches over all nodes, and half of those are a thread that has run out of work. Go's AES does not use the processor's vector instructions for it, and `crypto/tls` takes no other.

## A third attempt

0.5.0 and 1705f19f ran in turn on an idle machine of 32 cores, with 1 GB of random bytes. **The aims for new bytes, for stored ones and for 128 nodes are still missed.**

| CPU seconds for a GB | 0.5.0 | New | Ratio of medians | Aim |
| --- | --- | --- | --- | --- |
| Nodes: new | 33.5, 21.2, 20.8 | 17.4, 16.5, 15.8 | 0.78 | 0.56 |
| Nodes: already stored | 2.86, 2.52, 2.62 | 1.04, 0.96, 0.83 | 0.37 | 0.31 |
| Nodes: restored | 5.96, 5.71, 6.01 | 2.23, 2.20, 2.04 | 0.37 | 0.50 |
| Client: new | 4.33, 3.81, 3.85 | 4.18, 3.80, 3.67 | 0.99 | No rise |
| Client: already stored | 1.67, 1.64, 1.68 | 1.64, 1.58, 1.51 | 0.95 | No rise |
| New, on 128 nodes with eight catalog cells | | 25.7, 24.4, 22.8 | 1.48 times 16 nodes | 1.2 |

Each trial ran three times, in turn, in an earlier series. The first run of each of the first two rows met a cold machine.

| Nodes' CPU seconds for a GB | New | Already stored | Verdict |
| --- | --- | --- | --- |
| Before (a9017af2) | 21.6, 17.1, 15.5 | 1.18, 1.18, 1.07 | |
| Queries of 38 MiB while they find every chunk (b0e578d5) | 16.9, 15.5, 15.5 | 0.81, 1.00, 0.94 | Kept. Such a GB also fell from 0.38 to 0.31 s by the clock. |
| That, and direct writes of cold shards (8eb98d12) | 14.4, 14.7, 15.0 | 0.73, 0.86, 0.85 | Removed. A shard's unaligned ends go through the cache, so a spinning disk would get three writes for one. |
| In place of those, four threads a node instead of eight (the same commit) | 14.3, 14.3, 15.0 | 0.86, 0.90, 0.75 | Removed. An entry node uses four cores in a night of small backups, and any node may become one. |
| Two threads | 14.5, 13.3, 13.5 | 0.78, 0.89, 0.67 | The same |

The larger queries use memory that only puts would otherwise need, so the client's limit holds. Their price is a burst: where known data ends, up to 76 MiB may be sent at once, even over a slow link.
A second source now reads 0.018, 0.021 and 0.017 entries of the index for each chunk that it finds, against an aim of 0.02.

**What bounds a new GB.** In a profile, AES took 21%, switching and waking threads 14%, writing and syncing shards 13%, sockets 13%, copies 9%, CRC 6% and SHA-256 5%.
Both removed trials together would reach about 0.64, if their gains add up. The rest would have to come from AES, for which `crypto/tls` takes no faster code.

**What bounds a stored GB.** It is all calls, and 30% of it is switching threads. Each pack's table takes a call and four reads, however large the query.

**What bounds 128 nodes.** Each query still reaches all 64 owners of the index, and eight times as many nodes idle and touch new memory. In a profile of two of the cells, on three cores, the index's calls and page faults took 6% each. Nothing new was tried.

**The client's zstd.** Blocks of 128 KiB, in place of the fastest level's 64, took 4.9 s a GB of text instead of 5.3, and 3.1 of real files instead of 3.3. But real files grew by 0.4%, so it was not kept.
The C library at level 1 took 5.3 and 3.9 on the same busy cores, and building for newer processors gained nothing.

### Beside restic

The aim is four times the speed of restic writing two repositories. **Four phases of thirteen miss it.** This is one small run of 6c7c2730 and restic 0.18.1 on three overloaded cores, which all 16 nodes shared.
The idle machine lacked restic, so the aim is not measured at full size.

| Times as fast as restic | First backup | Unchanged | 3% changed | Restore | Erase and reclaim |
| --- | --- | --- | --- | --- | --- |
| 4,355 files, 49 MiB | **2.1** | 12.5 | 5.7 | 6.6 | 8.4 |
| One file of 256 MiB | **1.9** | 7.2 | 6.0 | **1.5** | 6.0 |
| 8 small sources | 10.9 | | 7.0 | **3.5** | |

On the idle machine, Lockvault alone took 2.8, 7.2 and 2.6 s for the first backup of a 2 GiB file, and 4.5, 7.4 and 5.0 s for its restore. Why the restore is the slower was not traced. With all folders in memory, on a busy machine, it took 2.5 and 1.9 s, against 4.3 and 2.8 s for 0.5.0.

## A fourth attempt

This one went [by the clock](first-backup.md). For the nodes' CPU it found nothing worth keeping:

| Tried | Result |
| --- | --- |
| `klauspost/crc32`, on pieces of 16 KB | 21.5 and 23.6 GB/s, against the standard library's 20.7 and 22.6. The nodes get about 9, so most of CRC's share is probably waiting for memory. |
| `fallocate` before each shard is written, in a small program | 0.50 to 0.62 CPU seconds a GB, against 0.54 to 0.73 |
| One write for a shard and its header, in the same program | 0.64 to 0.74 |
| TLS in the kernel, whose AES uses the vector instructions | Not tried, since this kernel does not offer it. TLS's AES is 17% of the profile, and the only large item that could still shrink. |
| Reading a query's tables in one batch | Not built. By arithmetic it saves a fifth of a stored GB's calls, but one slow disk would then hold up all of them. |
| Two threads a node until it is busy | Not built. Fewer threads [gained nothing on saturated cores](#the-nodes), so they only save time in which a core would be idle. |

On three cores that other work shared, in turn, at 9b3f985c:

| Nodes' CPU seconds for a GB | New | Already stored | Restored | Busiest cell: backup, restore |
| --- | --- | --- | --- | --- |
| 0.5.0 | 17.1, 14.2, 13.3 | 2.07, 1.54, 2.11 | 4.85, 4.06, 4.36 | |
| New | 10.6, 12.0, 12.1 | 0.58, 0.55, 0.83 | 1.74, 1.17, 2.45 | |
| New, on 128 nodes with eight catalog cells | 20.6, 18.4, 20.2 | 2.05, 2.54, 1.97 | 3.86, 5.37, 4.28 | 0.13 and 0.13 in each run |

A second source read 0.021, 0.018 and 0.016 entries of the index for each chunk of a random GB, and 0.003 for 64,767 real files.

**Where 128 nodes lose.** One pair of profiles took 23.1 s against 12.0, though the first was recorded in a dearer way and for half a second longer.
Of the difference, 1.8 s was clearing huge pages on nodes that had not yet coded a pack, 1.8 s sockets, 1.1 s the scheduler and its monitor, 0.5 s handshakes and 0.3 s the collector.
Even AES and CRC took half as long again for the same bytes. So no one item holds a fifth of it.

### The last figures

0.5.0 and b3708e77 ran in turn on a 32-core machine that often waited for its host. Each run measured a random GB, then `bench night --real --scale 0.1 --seed 7`, then `bench storm --size 1GB --servers 60 --nights 6 --seed 11`.
**The series is incomplete.** Three runs met the 100 s that I had allowed before their storms ended, and the start of the last run's output was lost. Every comparison whose result was kept matched.

| Pair | Build | Waited for the host, s | Nodes' CPU a GB: new, stored, restored | Client's | First night, s | Later nights' mean, s | Nodes' CPU in those | Storm, fresh and aged, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.5.0 | 5 | 21.6, 2.81, 5.90 | 3.83, 1.78, 2.87 | 1.84 | 0.41 | 3.99 | 0.56, 0.58 |
| 1 | New | 827 | 16.8, 1.60, 2.43 | 3.85, 1.90, 3.76 | 8.86 | 0.88 | 6.02 | |
| 2 | 0.5.0 | 376 | 24.3, 4.26, 6.34 | 4.19, 1.89, 3.24 | 3.36 | 0.59 | 4.97 | |
| 2 | New | 329 | 18.2, 1.33, 1.97 | 4.29, 1.73, 3.08 | 2.92 | 0.59 | 4.49 | |
| 3 | 0.5.0 | 132 | 21.1, 3.83, 6.21 | 3.93, 1.79, 3.56 | 2.59 | 0.49 | 4.29 | 0.61, 0.61 |
| 3 | New | 6 | | | | 0.45 | 3.68 | 0.50, 0.51 |

The ratios of the medians are 0.81, 0.38 and 0.35, much as in the third attempt. So only the restore meets its aim.

**The month is not shown to be as fast as with 0.5.0.** In the two quiet runs, a later night took a tenth longer, with 8% less of the nodes' CPU. The cause was not looked for.
In one pair on three busy cores it took 2.38 s against 2.85, and the first night 10.5 s against 13.9. The month was not run at full size.

The comparison with restic 0.18.1 at full size failed twice. The first machine's restic was too old for the script. The second run met my time limit, and of its output only one whole row was kept:
erasing and reclaiming the 2 GiB file took 1.02 s against 9.85. So [the small run](#beside-restic) stands, and [Lockvault's own times](first-backup.md) give no reason to think that a first backup is now four times as fast.
