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
- What lookups need of a flushed layer stays in memory, for up to three. Small ones are merged first: otherwise a quiet day's ticks would push the night out, and the cache would help only a benchmark that runs nights back to back.
- A flush writes finished files, one for each large table, and Pebble ingests them. Tables that only grow at their end then overlap nothing.

On night 5 at half scale, applying took 11.9 CPU-seconds, the one flush that fell in it 4.7, views 3.5 and the Raft log 2.8. Pebble's `Get` was 0.3 in apply, and no compaction ran. Doubled, apply and flush are about 33 against the 105. What is left is spread thin: cache misses in the hash table, decoding and allocation.

A read-write lock around one tree was not tried. With 16 processes on saturated cores, a reader that loses its core would stall the log.

## After 0.2.0

On night 5 the replicas still spent 17 to 18 of 80 CPU-seconds on applying and flushing. To work on it alone, one node's log of five
nights was recorded and replayed on one core. Stored bytes could not change, since a new node sends snapshots to an old one.

| Step | µs a backup, replayed | Allocations |
| --- | --- | --- |
| 0.2.0 | 16 to 19 | 73 |
| Each table has its own chunks, index and filter. An index is cut by key range, so IDs that grow with time stay in its last part. Tables that are never searched have no filter | 11 to 12 | 73 |
| Keys, records and events in scratch space; a parent is read in place; no result where nobody waits for it | 9 to 10 | 33 |
| Tables that are only scanned have no index | 8.4 to 10 | 33 |

The replay ends in the same state as with 0.2.0. So do 600 simulated runs, in every write, result and error of their 1.6 million commands.

A cluster gains less than the replay, since a node's caches are cold at each round. The machine's load swung too much to compare two runs, so these
were tried at one site against the other in the same night.

| Attempt | Result | Kept |
| --- | --- | --- |
| A node on which nothing waits applies every 100 ms | Applying cost 14% less | Yes |
| Fetch a round's keys ahead, in stages (11e5c9c). A dependent cache miss took 210 ns and an independent one 10 | 4% less. Finding the keys and hashing them twice ate the gain. With only heads and parents: 7% and 1% | No |
| Send a round to just a majority, as wide clusters do | No less CPU | No |
| A follower with commands under way replies before its sync (d126c15) | 0.7 to 1.7 ms less for its commands; about a third more CPU in the log's calls | No |

A flush now waits for a lull, up to twice its size. That moves its cost past the window, and saves little. Nights of 52,000 then fit one layer.

Night 5, three alternate pairs on a loaded machine, with only these changes between them (the early reply included):

| CPU-seconds on all nodes | Before | After |
| --- | --- | --- |
| Applying | 11.9, 13.2, 13.5 | 9.9, 8.9, 10.9 |
| Flushing inside the window | 4.9, 5.0, 4.9 | 0 |
| Writing and sending the log | 3.5, 3.6, 4.4 | 4.6, 4.0, 5.5 |

That is 30% less, against an aim of half. The windows were too noisy to differ: 9.8, 6.8 and 8.1 s before, 10.5, 6.8 and 13.0 s after.
What remains is flat: cache misses for the parent and the head, first touches of fresh pages, decoding the commands, and erasures' reads from Pebble.
Only a catalog that fewer replicas apply would halve it.

A command takes 7.5 ms at the leader and 11 ms at another front, with the processors not quite full. Of the 11, it waits 1.2 for its batch, 1.6 to reach the
leader, 2.8 for a round, 2.4 for the majority, 1.8 for the news, and 1 to be applied. No step is long, and each can be shortened only with more calls and syncs.

## A million backups

`BenchmarkMillionBackups` applies 20 nights of the catalog's real commands on one core, flushes and compactions included. Nights 2 to 5 took 1.03 s on average and nights 17 to 20 took 1.04 s. Two runs on all cores gave 0.70 against 0.97 s, and 0.69 against 0.68 s, so the noise is as large as any trend. The store was 641 MB after 12 compactions, and opened in 1.9 s. Opening reads all of it, which both fills the filter and finds rot before the node relies on it. That is linear, so ten million backups would take about 20 s.

One cost did grow with the store. A flush's first file ran from the applied index to a few late backups, and so spanned every earlier file of backups. Each
sixteenth flush, Pebble rewrote them all: 196 MB at night 13 and 392 MB at night 26. A file now ends where it would reach across others. Over 44 nights,
compactions read 210 MB and not 700. What they still read is the two tables that are ordered by source.

Two real runs of twenty nights followed, at 07e44f3 with seed 31 and at 4a0056d with seed 32, on a 32-core machine that ran nothing else. Both passed their checks.

| | Nights 2 to 4 | Nights 17 to 19 | The nodes' CPU as a multiple of the generator's | Night 20, with cleanup |
| --- | --- | --- | --- | --- |
| Seed 31; the host took 5% of the processor time | 8.5, 8.9, 7.6 s | 7.2, 7.7, 7.0 s | 2.06, then 2.05 | 8.5 s |
| Seed 32 | 5.7, 6.4, 6.1 s | 5.8, 5.7, 6.1 s | 1.82, then 1.87 | 7.1 s |

So the night does not slow with a million backups. Release 0.2.0 was not run beside them, so how much of its 84% was age stays unknown.

A night larger than the layers (about 100 MB of records in one cell) reads its parents from Pebble again, at the old price.

## The Raft log

Segments grow by zeros ahead of their records and are reused, so that `fdatasync` seldom touches the file system's journal. A 24 KiB append took 0.30 ms.

A leader runs one round at a time, at least 2 ms apart when busy. Each follower has one call in flight, its acknowledgement rides in the reply, and news of a commit rides with the next round. With eight nodes in one process and 400 proposers, that gave 48,000 commands a second at 0.07 calls each and a median of 7 ms (with the B-tree). A lone proposer took 1.0 ms.

## Slow disks

With every sync taking 300 ms or 1.5 s, elections after a crash went through as many as seven terms, or found no leader for five seconds. Voters stood for election while their last vote was still being written, and the rule that makes a leader with a stuck disk hand over, then a fixed second, could not tell stuck from uniformly slow. A node now counts down to a campaign only while its disk is idle, and a leader compares its disk with the time that the majority took.
