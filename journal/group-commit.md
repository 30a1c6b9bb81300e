# Committing small backups in groups

## The problem
At 2c308be a small backup was an upload of its own: five calls, two crossings of the link and six durable steps in series. Three passes of
[tuning](nightly-window.md) had left a flat profile. Every step was batched, but each by its own batcher, so a backup queued a dozen times and
the nodes did the bookkeeping of an upload 52,000 times a night. The aims were night 5 in 3 s, 2.4 times as fast, and the first night in half.

**Both were missed.** This file says what the design bought, and what is in the way.
All runs here are `bench night` on the idle 32-core machine, whose speed drifts by a fifth within an hour. Only neighbours in one table compare.

## The design
A client makes two calls, Hello and Save. The entry node joins the saves into a group, and the group is *one upload* as the old protocol knew it:
one record, one epoch, one pack, one intent and one decision. So the rules about cleanup, pins and two sites hold as they stood, and only
the rules about members are new. The code in `node/group` has no goroutine, clock or I/O, and the simulator runs it as it is.

The client cannot know its chunks' refs before it sends them. It sends a tree with holes, and the node fills them in once it has laid out the pack.
That is what removes Query and Put. Three devices that had hidden their round trips went with them: chunks sent ahead, puts without a query, and keys stored early.

| Seconds, alternating, `--nights 3 --seed 11` | An upload each (2c308be) | Groups (0a7ce8c) |
| --- | --- | --- |
| First night | 22.5, 13.8, 12.7 | 14.3, 12.0, 11.6 |
| Second night | 7.39, 5.57, 5.34 | 5.60, 5.09, 5.07 |
| Third, with erasures and cleanup | 8.09, 6.85, 6.38 | 6.62, 5.85, 5.52 |

I had expected a half, since a throwaway model of a batched protocol had cost the nodes a quarter of the CPU. That was the main wrong guess.
The old path already shared its syncs and log rounds. What groups save is records and calls between nodes, and those were the smaller part.

## Taking the timers out
The batchers had gaps, meant to make batches larger. With a group as the unit they only made it wait at every step. One run each, second night:

| Change | Seconds | Nodes' CPU, s |
| --- | --- | --- |
| None, twice | 5.55, 4.83 | 85, 77 |
| Two entry nodes a cell, not four | 5.14 | 76 |
| One | 4.98 | 71 |
| No gaps in the batchers | 4.82 | 74 |
| No gap between the log's rounds | 4.84 | 75 |
| No gaps, and a second group starts only with 200 members | 4.63 | 70 |
| The same, with 2 ms of timer slack | 4.48 | 64 |

c1d6b5b kept one rule: a batch leaves when the one ahead is through, or beside it once it has 200 members. A cell on one host had two entry nodes,
because one death would otherwise stop all of a cell's backups. That reason was wrong: the slowest backup waits as long either way. Both changed later, as below.

## Other designs
Whole runs were too dear and too noisy to tell designs apart. So I built them all into one program, which switches every process from one to the next between
nights: 8d19c3c to 08d7411, removed in 96500c9. They are right only while nothing fails, so each figure is the most that a safe version could gain.

These are later nights without cleanup, in four sittings. The trial's step timers share a lock, and the processors waited for their host in B and D,
so all are slower than the product. Seconds, with the nodes' CPU seconds in brackets:

| Design | A | B | C | D |
| --- | --- | --- | --- | --- |
| Groups, as they were | 5.99, 6.29, 5.82 (88) | 7.08, 6.85, 7.55, 9.73 (103) | 5.95, 5.80, 7.61 (88) | 7.14, 7.04 (101) |
| One crossing | 5.55 (85) | 7.51 (113) | | |
| Manifests kept in memory, so Hello reads no key | 6.27 (82) | 6.93 (90) | | |
| Parents checked once a site, not on each replica | 5.94 (88) | | | |
| Four entry nodes on the host, not two | | 9.86 (143) | | |
| **One entry node** | | 6.00 (82) | 5.77 (78) | 7.30, 6.91 (91) |
| **One, and only a full group leaves early** | | | 5.98 (79) | 6.72 (86) |
| The first three together, with no compression, and stacks grown ahead | 5.29 (79) | | | |
| Nothing stored: the floor | 3.80 (47) | 5.10 (60) | 4.17 (52) | 4.54 (49) |

The two in bold stayed. A group costs the nodes about 40 ms of CPU whatever its size: seven rounds of the logs, eighty syncs and 150 calls. They take a night from about 400 groups to 220.

**One crossing.** The home draws the twin's key shards itself, logs its intent as soon as its own copies are durable, and sends the decision after the pack without waiting for an answer.
It pays only where the processors are idle. On 16 cores:

| Backups at once | Median with two crossings, ms | With one |
| --- | --- | --- |
| 64 | 90, 80 | 62, 54 |
| 384 | 110, 106 | 98, 101 |
| 2,048 | 302, 297, 330, 299, 288 | 318, 280 |

At the peak its groups leave sooner, so there are twice as many, and they cost what the crossing saved. A safe version must also let the twin refuse a backup that the home has logged,
which R5 and R6 rule out, and check claims at apply. I would not do that to the only copy for 25 ms off a backup that nobody waits for.

**Manifests in memory** save 8% of the nodes' CPU and nothing that shows in the window. A node that is cut off would keep the way into an erased backup.

**Parents checked once** was also built in full, with tests: 79bcad4, removed in 96500c9. The log pins whatever it is asked to, and one node a site checks the parent afterwards.
It saves up to 4% of the nodes' CPU. But "no chunk of a pinned parent is reclaimed" stops being true of the log, and the simulator could no longer catch one of its planted bugs.
I first meant to drop the pins altogether, since a group holds an epoch. That loses a slot which was condemned just before its parent committed.

**A profile-guided build** took 2% off the CPU of the night with cleanup, in three alternating pairs, and added three CPU minutes to a build. It is not used.

## The floor
In the floor's trial a node takes the connection, answers Hello, verifies the Save, seals the root and answers. It logs, stores and sends nothing.
**That takes 63 to 70% of the real night**, so 3.1 to 3.4 s where a night takes 4.9. No way of committing can reach 3 s on this machine, with the clients on the same cores.
Its p99 is 320 to 410 ms, so the same holds for 250 ms. My first estimate from profiles, 3.3 s, was right.

| A later backup's costs | µs |
| --- | --- |
| Its own TLS connection, both ends, resumed | 800, of which the key exchange is 132 |
| Writes and syncs, mostly in the kernel | 240 |
| Applying the log on every voter | 144 |
| Compressing, at the client | 112 |

A quarter of the processors' time is idle, at the floor too. Each round trip of a client queues for 20 ms, while a whole log round takes 11. The one process that plays
2,048 machines spends much of that on its heap's lock and on the context that all its backups share. Real machines share neither, but the workload is frozen, so I left it.

The first night has a floor too. On 16 cores at `--scale 0.3`:

| First night | Seconds | CPU of nodes and clients, s | Sent |
| --- | --- | --- | --- |
| As it is | 7.09 | 62 and 42 | 526 MiB |
| No compression | 5.39, 5.23 | 51 and 25 | 930 MiB |
| Nothing stored | 5.07, 4.57 | 31 and 38 | 513 MiB |

So the floor is two thirds of it, and half of 2c308be's is out of reach. Nobody can resume a session that night, and a full post-quantum handshake costs 1.5 ms.
The other design for it is 2c308be's, which asks before it sends: see the first table.

## The queue for compressors
One first night in three had a p99 of 2 to 11 s. The step timers put it in the client, between Hello and Save, where nothing should wait.
zstd's coders come from a pool, and a single goroutine made new ones, for the sake of tests on simulated time. A backup that found the pool empty went to sleep there,
so the next found it empty too. In one night 1,638 backups queued, for 1.7 s on average, each for a compressor of its own, while the first ones lay idle.
Any night could start that way after two collections. It is as old as 74c26f6, and a node's decompressors had the same queue. Since 89945f8 the caller makes its own.

## Against the earlier releases
Night 5 in seconds, alternating, with new seeds. The later code is a29e5f5.

| Earlier code | Earlier | Later |
| --- | --- | --- |
| 2c308be | 7.37, 6.88, 6.75 | 5.39, 5.27, 5.45 |
| 74c26f6 | Twice stopped in night 5, at 170 s from the run's start, after fourth nights of 18.6 and 19.5; then 17.32 | 6.20, 5.61, 6.04 |

That is 1.3 times as fast as 2c308be, and about 3 times 74c26f6, whose runs were stopped before their restore checks. The first nights were 17.3, 14.6 and 13.4 s against 12.1, 12.2 and 12.3.
`bench night` polls the status less than 2c308be's did, which flatters the ratio by an amount that I did not measure.
Before the last changes, at 6afcc28, the first row read 8.38, 7.05 and 10.67 against 5.66, 5.88 and 5.98.

## Stalls
At 037ef12 one night 5 in ten had a p99 of 3.2 s, and so had one of 2c308be's. Neither run was traced, and two causes have been found since. One is the queue for compressors.
The other is the virtual disk, which [slows sevenfold in stretches](real-night.md) with no Lockvault running.

Ten later runs had no p99 over 0.63 s on night 5. Their windows were 5.27, 5.39, 5.45, 5.51, 5.61, 5.86, 6.04, 6.20, 7.32 and 7.73 s, so **the worst is 1.35 times the median, and the aim was 1.3.**
In the last two every night was slow, and the processors waited for their host. During the 7.73 a lone 4 KiB sync by another process took 0.6 and 0.7 s.

## What cleanup adds
Night 5 took 9 to 27% longer than its own night 4, with a median of 15%. Without cleanup it took 4% longer, in one run. So cleanup adds about 11%, and the aim was 10.
Of the 11 CPU seconds that it added on 16 cores, 2.7 were applying the removals on every replica, 1.5 compaction and 1.4 tracing refsets. The erasures' calls are too small a part to batch further.
[Compaction now gives way](quiet-cells.md), and backups [no longer wait for reclaimed chunks](failover.md), which took it from 17 to 30%.

## Left for later
- A lighter handshake of our own would save about 8%. It would mean owning a cryptographic protocol.
- Asking which chunks are new before sealing them would save about 10% of the first night, for a third call.
