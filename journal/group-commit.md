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

c1d6b5b keeps one rule: a batch leaves when the one ahead is through, or beside it once it has enough members. A cell on one host has two entry nodes,
and others have four. One was a little faster, but then a single death or pause stops all of a cell's backups at once.

## Other designs
| Design | How it was measured | Result |
| --- | --- | --- |
| An upload each | Built: 2c308be, above | 1.1 to 1.2 times slower |
| Groups with timed gaps | Built: 0a7ce8c, above | 1.1 times slower |
| One crossing, with tickets in place of the group's opening, and a twin that may refuse | Not built. Halving the round trip takes away as much waiting as one crossing would | 4.60 s, against 4.35 to 5.16 |
| No waiting for disks | Not built. The cluster on tmpfs bounds any saving of syncs | 6.33 s against 6.16, in a slow hour |
| Twice as many backups at once | `--at-once 4096`, which hides any latency | 4.53 s, with 18% of the cores still idle |

None of the three bounds left the noise. One crossing would also let the twin refuse a backup that the home has logged, which R5 and R6 rule out today,
and would need cleanup to check at apply where it now trusts pins. I would not weaken those for a gain that I could not measure.

## The floor
The night is bound by CPU, and most of that is not the protocol's. Costs of one later-night backup with all 32 cores busy:

| Part | µs |
| --- | --- |
| Its own TLS connection, both ends, resumed | 800, of which the key exchange is 132 |
| Writes and syncs, mostly in the kernel | 240 |
| Applying the log on every voter | 144 |
| Compressing, at the client | 112 |

The clients alone use 45 CPU seconds a night, on the same cores as the nodes. With the nodes' half of the connections, their writes and their applying,
the floor is about 90 CPU seconds, or 3.3 s. A later night uses 110 to 125. So 3 s is out of reach on one machine while each machine keeps its own connection.
About a fifth of the time is idle even so, between the wakings of 16 processes' threads.

A group has about 150 members. Preparing takes 57 ms and committing 55, of which the link is 20 each. A log step takes 10 ms, though its sync takes 1.3.

On the first night nobody can resume a session. A full post-quantum handshake costs 1.5 ms, a quarter of that night, and sealing and verifying chunks a fifth.

Night 5 costs the nodes 101 CPU seconds where night 4 costs 85. The erasures' calls are only 2% of it, so I did not batch them further.
By then the records have left memory for Pebble, and reading them back costs 7 s. Removing records, walking refsets and tracing cost 5 more.

## Against the earlier releases
Night 5 in seconds, alternating, with new seeds. The later code is 6afcc28 in the first row and 037ef12 in the second, which differ in no node or client code.

| Earlier code | Earlier | Later |
| --- | --- | --- |
| 2c308be | 8.38, 7.05, 10.67 | 5.66, 5.88, 5.98 |
| 74c26f6 | Stopped unfinished at 140 s from the run's start, 16.40, 16.09 | 5.99, 8.30, 5.66 |

That is 1.4 times as fast as 2c308be by the medians, and 1.2 against its one undisturbed run. The runs of 74c26f6 were stopped before their restore checks.

**The stall is still there.** The 10.67 had a p99 of 3.9 s and the 8.30 one of 3.2 s, each with no retry and no extra CPU. So it is a wait, and it outlived the old path.
I sampled the disk's counters through five more runs, and it did not come again. The disk is my guess, and no more than that.

## Left for later
- A lighter handshake of our own would save about 8%. It would mean owning a cryptographic protocol.
- Asking which chunks are new before sealing them would save about 10% of the first night, for a third call.
