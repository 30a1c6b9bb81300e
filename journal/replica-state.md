# A replica's state

## The problem

Every node applies every command, so a night of 52,000 backups is 832,000 applications on 16 nodes. Each reads about six keys and writes about eight, and two of the reads are of last night's records. All figures here are from a shared 32-core machine with a load average of 70 to 250, so only the ratios are worth much.

## Three designs

`BenchmarkBackup` does one backup's gets, sets and delete, 20 to a round, on one core.

| Design | µs a backup | In the same run, Pebble alone |
| --- | --- | --- |
| Pebble, an indexed batch for each round, WAL off | | 23 to 34 |
| A copy-on-write B-tree over Pebble, with a Bloom filter (e3ca7e2) | 19.4 | 34.4 |
| Hashed append-only layers over Pebble (640b6ef) | 4.4 | 23.3 |

The B-tree looked good enough until it ran the real night: 105 CPU-seconds of 350 on the nodes. The profile had 29 s in Pebble's `Get`, mostly for last night's records, 23 s in B-tree searches and copies, and 24 s in flushes and compactions. The wrong guess was that new keys were the cost. The filter had dealt with those; the old ones, at random, were worse.

## What the layers do

- A change is appended to a byte chunk and found through one hash table. Its position is also a version, so a reader is a number, and neither side takes a lock or copies anything. There are almost no pointers for the collector.
- Keys are sorted only when a table is scanned or flushed, and a scan reuses the last order. Most tables are never scanned in a night. Deletions of keys that never reached the disk drop out of the order, so the open uploads stay cheap to scan.
- A flushed layer stays in memory, up to three. Small ones are merged first: otherwise a quiet day's ticks would push the night out, and the cache would help only a benchmark that runs nights back to back.
- A flush writes finished files, one for each large table, and Pebble ingests them. Tables that only grow at their end then overlap nothing.

On night 5 at half scale, applying took 11.9 CPU-seconds, the one flush that fell in it 4.7, views 3.5 and the Raft log 2.8. Pebble's `Get` was 0.3 in apply, and no compaction ran. Doubled, apply and flush are about 33 against the 105. What is left is spread thin: cache misses in the hash table, decoding and allocation.

A read-write lock around one tree was not tried. With 16 processes on saturated cores, a reader that loses its core would stall the log.

## A million backups

`BenchmarkMillionBackups` applies 20 nights of the catalog's real commands on one core, flushes and compactions included. Nights 2 to 5 took 1.03 s on average and nights 17 to 20 took 1.04 s. Two runs on all cores gave 0.70 against 0.97 s, and 0.69 against 0.68 s, so the noise is as large as any trend. The store was 641 MB after 12 compactions, and opened in 1.9 s. Opening reads all of it, which both fills the filter and finds rot before the node relies on it. That is linear, so ten million backups would take about 20 s.

A night larger than the layers (about 100 MB of records in one cell) reads its parents from Pebble again, at the old price.

## The Raft log

Segments grow by zeros ahead of their records and are reused, so that `fdatasync` seldom touches the file system's journal. A 24 KiB append took 0.30 ms.

A leader runs one round at a time, at least 2 ms apart when busy. Each follower has one call in flight, its acknowledgement rides in the reply, and news of a commit rides with the next round. With eight nodes in one process and 400 proposers, that gave 48,000 commands a second at 0.07 calls each and a median of 7 ms (with the B-tree). A lone proposer took 1.0 ms.

## Slow disks

With every sync taking 300 ms or 1.5 s, elections after a crash went through as many as seven terms, or found no leader for five seconds. Voters stood for election while their last vote was still being written, and the rule that makes a leader with a stuck disk hand over, then a fixed second, could not tell stuck from uniformly slow. A node now counts down to a campaign only while its disk is idle, and a leader compares its disk with the time that the majority took.
