# Coding each chunk on its own

## The problem

Erased bytes must leave every disk, parity included, and `gc --wait` must be quick. After a large
file changes by 3%, nearly every pack has some dead chunks.

The usual layout cuts a pack into four long shards. A parity byte then mixes four unrelated chunks.
Dropping one chunk means reading the pack over the network, coding it again, writing six new shards
and logging the move. The first pack directory (484e2d1) was built for that, with stripe IDs,
versions and a table of closed stripes.

## What we chose

Each chunk is cut into four pieces and has its own two pieces of parity. A shard is a table and one
piece of each chunk. A shard with slots left out is still a shard, and one function, `pack.Select`,
now does three jobs:

- A read asks four nodes for the wanted slots. No table is fetched first, so there is no table cache.
- Compaction is local to each node: no network, no coding, no move in the log.
- Rot costs one piece and not a whole shard. Three shards that rot in different places lose nothing.

Both sites code alike, so a chunk that neither can read is rebuilt from the pieces of both.

Since a shard's content follows from its pack and index, stripe IDs went too (dd8dc3c). One number
in the log, the fence, replaced the table of closed stripes.

## What it costs

- Every read touches four nodes, even for one chunk.
- Each chunk takes 16 bytes of table on six shards. At 1 KiB that is 6% on top of the coded size; at
  32 KiB, 0.2%.
- Small packs are never merged. Each costs a directory record and six entries in memory.
- Rebuilding chunk by chunk is slow for tiny chunks. Shards that list the same slots are now rebuilt
  in one step, which took the 646 below to 1,924. Large chunks lost by the extra copy, and keep the old way.

One core, packs of 4 MiB, on a shared machine (`BenchmarkCoding`), in MB/s:

| | 1 KiB chunks | 32 KiB chunks |
| --- | --- | --- |
| Split, into fresh memory | 1,370 | 1,885 |
| Split, into a reused buffer (884c570) | 4,577 | 9,674 |
| Join | 3,857 | 4,945 |
| Join with two data shards gone | 646 | 4,273 |

We expected Reed-Solomon to be the cost of splitting. It was 0.7% of the nodes' time in a 1 GiB
backup. Clearing and collecting fresh buffers was most of it.

## Aged backups

A backup that has aged reads a chunk or two from each of many small packs, and each visit costs four
nodes a system call and a table. `BenchmarkRead` reads 256 refs at a time from 256 packs of 64 KiB,
in one process on a heavily shared machine:

| | MB/s |
| --- | --- |
| In the order written | 521 |
| Shuffled | 71 |
| Shuffled, with the cache | 390 |

The cache takes a small pack whole on its second visit, and keeps of a large pack only the slots that
are read twice. Taking packs on the first visit would make one large restore copy everything through
the cache for nothing. That variant was not measured.
