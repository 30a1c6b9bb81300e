# The night when processors are short

## The problem

On a noisy host, the night with cleanup took [1.49 times as long as 0.5.0's](figures-0.6.0.md#sixteen-nodes-on-a-noisy-host-and-a-quiet-one), with a p99 of 3.9 s against 0.7. First nights had hundreds of retries.

**The retries are explained, and mostly gone. The stall is only partly mended, and it is not proved to be the one that was traced.** No host as noisy could be had again.

## Reproducing it

The first guess was that clients' [haste](failover.md#haste-in-a-rush) caused both. But the worst night had no retry, and its mean less its median shows that all 2,048 backups stood still together for about 4 s.

**Burners did not reproduce the stall.** On 32 cores, a real-time process on each took about 30% of it, in random bursts of 50 ms on average. These are three pairs of `bench night --nights 2`, stopped before the restores.

| Build | Night 2, s | Its p99, ms | Retries in night 1 |
| --- | --- | --- | --- |
| 0.5.0 | 20.09, 16.24, 14.13 | 1614, 1148, 1085 | 0, 0, 0 |
| 1c0bf4a8 | 13.62, 14.97, 12.96 | 1239, 1314, 1201 | 178, 77, 227 |

**Three cores did,** with `--scale 0.7 --at-once 256` on a machine shared with other work. The rows are single, profiled runs of night 2, stopped before the restores, and not made in turn.
The middle two builds wrote down their slow calls. The clients' CPU shows how slow the machine was at the time.

| Build | Window, s | p99, ms | Slowest, ms | Retries | Nodes' CPU, s | Clients' CPU, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 67.2 | 933 | 4234 | 0 | 162 | 29 |
| Before | 81.6 | 3335 | 6884 | 1 | 163 | 37 |
| With the three mends below | 70.1 | 1264 | 3293 | 0 | 141 | 35 |
| 7580aa0d, which has them too | 86.5 | 1914 | 3625 | 9 | 157 | 38 |

In each trace the slow groups began just as cleanup had swept, and ended with its compaction.

## What was mended

The first two were not timed apart.

**A group waited for cleanup's drops** (7a51ebc4). A lookup that met a reclaimed chunk had both sites' owners drop its entry, and waited for them, for up to 5 s. Such entries exist only until cleanup drops them, so the lookup queued behind exactly that work.
Since [drops are gathered](index-drops.md), an owner held its write lock while it read a whole batch from the disk. Such calls took up to 2.7 s.
A group now passes the stale ref with its offer, and waits for no drop. Owners let go of the lock after every 1,024 entries, for the large backups that still wait.

**A commit waited for erasures to be named** (fc0b3956). Each node replaces a file to name its last erasures, and did so under the lock of the mark that every commit must raise. This was found by reading. No trace showed it as the cause.

**Clients gave up nodes that were only crowded** (e6591b15). A node in a rush makes no haste if it is short of CPU, but a client had no such test. It then told the next node of a whole second's silence, though it had waited 0.4 s, and so the other nodes gave that node up too.
A client now waits six times as long as its handshake took, between 0.4 and 1 s, and reports its true wait. Its first call always expects a rush, which replaces its memory of the night before.

## On 32 idle cores

1c0bf4a8 and 7580aa0d ran in turn, and were stopped before the restores. The newer also has unrelated changes. The older's first run waited 25 CPU seconds for its host, and the others 1 to 3.

| `bench night --nights 2` | Before | After |
| --- | --- | --- |
| Retries in night 1 | 327, 199, 168 | **5, 1, 9** |
| Night 1, s | 19.18, 14.23, 14.01 | 14.07, 13.73, 14.00 |
| Night 2, s | 7.90, 6.87, 7.08 | 7.08, 7.22, 7.10 |
| Its p99, ms | 605, 443, 477 | 423, 631, 453 |
| Its nodes' CPU, s | 113.4, 102.6, 108.1 | 109.4, 111.5, 108.7 |
| The slowest backup with `--scale 0.4 --at-once 1024 --pause-entry`, ms | 1488, 1028, 1104 | 1099, 1003, 927 |

The [final runs](figures-0.6.0.md) had 16 to 68 retries, so some remain. A quiet night gained nothing. A paused entry node now costs about 1 s, which meets the aim in one run of three. That is 0.6 s until the verdict, and then one backup's time among hundreds that all move at once.

## Two small changes, with no gain that shows

| Change | Effect |
| --- | --- |
| The index sizes its shares of rows at once (7f26fbca) | Over two nights on three cores, they allocated 1.7 GB and not 4.4, of the nodes' 41. |
| The index flushes 1.6 s after its last change, and not up to 3 s after (7580aa0d) | It saves no work. At most it moves some of the first night's flush out of the second's window. |

## What bounds it

Cleanup still comes as a burst. All 16 nodes drop entries for about 1.5 s, and then compact for as long. On three cores the entry nodes meanwhile get half of their usual CPU, or less.
Spreading the drops out would help, but an owner that takes 5 s counts as stuck, so it has to be done where they are sent. That was not built.

The rest of the profile is as flat as [before](night-redesigns.md#what-bounds-it). These are the largest local costs that were left, as shares of the nodes' CPU on three cores:

| Cost | Share | Why it stays |
| --- | --- | --- |
| Reading the index's entries from Pebble | 6 to 8% | Each of four owners must read an entry to change it. |
| Syncs | 6% | Each is promised. |
| Replacing the file that names erasures | 3 to 4% | Writing it in place needs a new format. |
| Growing stacks | 2% | Pooled goroutines might save half of it. |
| Finding key slots | 1% | It is one cache miss on each replica. |
