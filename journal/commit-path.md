# Groups for every backup

## The problem

A group costs about the same whatever its size: some 220 calls, 8 log entries and 95 syncs on 16 nodes, by the counts of `node/tests/nights`.
In 0.7.0 a group had one pack of 4 MiB, took only trees of one node, and left as soon as the one ahead was prepared. A large upload committed by itself.
So real machines, with about 260 KB new each, shared next to nothing. [Saves of any tree](save-any-tree.md) are the client's and the gateway's half of the cure. This is the committer's.

## Several packs

A group now holds 16 MiB or 16,384 chunks, in packs of up to 8 MiB. Each member's chunks and nodes lie together, so a pack that fails takes only the members that need it.
The index still gets one lookup and one offer for the whole group.

The old bound on the command was an estimate of four bytes for each inherited chunk. That would have allowed 35 real trees in a group, and nothing checked it.
The estimate now goes by the encoded refset, and the group measures the finished records. A member for which there is no room joins the next group.
The bound covers the twin's command too, since a commit that the home has logged cannot be taken back.

A member logs its whole refset, which is 1 to 3 KB for such trees, and no patch. The twin may not pin the parent, so its command must have room for the whole anyway.

## Large uploads

| Option | Verdict |
| --- | --- |
| The upload becomes a true member: its root goes in the group's pack, its key under the group's secret, and its commit under the group's intent | Not built. It would also share the root's pack and the key's syncs. But a member would have two uploads, two secrets and two rounds, and reserved names, staged refsets and every restart rule would need a second case. |
| **It brings a finished command, and keeps its own intent** | Kept. The group shares the entry in each log, both crossings, the marks and R19's second asking. The log needs no new command, so the lone path is gone at every level. |
| Such members wait in the same queue as Saves | No. A commit would wait for packs that it does not need, which on a thin link takes seconds. |

One function now sets the quota, the waivers and the parking of every record. A small refset travels whole in its command. Before, each plane of repeats took a log entry of its own at each site.
What sharing gains for uploads was not measured by itself. They are a few in a hundred on an ordinary night.

## Gathering

A wait helps only if others are coming, and it hurts a source that saves one backup after another, as S3 clients and archivers of logs do.

| Rule | Outcome |
| --- | --- |
| Wait while the rate of arrivals is high | Not built. Four clients in a closed loop have a high rate, and a wait would cut it several times. |
| Wait while 16 different sources have come within 2 s, and more keep coming | Too late alone. 128 real machines on four cores made 50 groups. They had all said Hello in the first second, and then read for several. |
| **Also wait while 8 sources have said Hello and have not yet saved** | Kept. |

The first backup of a rush still leaves at once, and no group waits over half a second.

## R19

The two seconds ran from the moment that a member joined the queue, so a long queue made every member ask again by itself. They now run from the question.
A group that has outlasted them asks once for all its members. That can only say yes: a member that gets no yes asks by itself, as before.

The rounds were already shared and paced by time, so their cost for each second does not grow with the groups. A poll costs a look at each segment, by stamps, and a directory record for each pack that the group reaches.
To cost only what changed, a commit would have to trust an earlier answer about the packs that it inherits. R19 forbids that.

`bench night --aged` sends each of the first night's packs to the next cell, so that the second night's groups reach every cell. It does not put each machine's chunks in many packs, or the catalog on disk.

## Applying

`BenchmarkNightOfGroups` applies a second night on 16 stores. These are µs a backup, in three rounds on four busy cores. Each row adds to the one above.

| Change | Rounds |
| --- | --- |
| A line's usual backup is filed without decoding another | 149, 145, 173 |
| The record is filed from scratch space, and a member's intent is not decoded | 148, 136, 160 |
| The series index has no hash | 130, 133, 148 |
| The members' rows are fetched into the processor's caches ahead ([the patch](trials/prefetch-rows.patch)) | 120, 141, 157 |

Cache misses were a third of the profile, so I expected most from the last row. It hashes each key twice, showed no clear gain, and was dropped.
The first row was not timed against the code before it. That code spent 0.53 s of 4.3 on decoding the predecessor, in a profile of a night.

The catalog in columns was not built. Its model saves about 90 µs of a backup's 2,200, and it changes how every reader finds a record.

## Erasures

Erasures set out in waves, but a wave fell apart at its first call. Each erasure started a batch of its own, unless 128 had met at that one node within a quarter of a second.
A batch that would start beside another now lingers for 10 ms. For 312 erasures during a night, in two runs each, that took these counts down:

| Calls | Before | After |
| --- | --- | --- |
| `twin.drain` | 461, 508 | 133, 135 |
| `twin.shred` and `twin.sign` | 494, 572 | 147, 153 |
| `twin.clock` | 2,219, 1,932 | 1,302, 1,288 |
| `keys.destroy`, which did not change | 680, 1,112 | 856, 896 |

## Idling

A node outside the catalog cell takes 0.74 ms of CPU a second, as in 0.7.0, and three quarters of its calls are Raft's heartbeats. On 1,000 nodes that is about 3% of a night, so it was left.

## The figures

These are of `bench night --nights 2 --at-once 512`, in turn, on four cores of a busy machine, with the clusters in memory. Every listing and restore was right.
Each is the nodes' CPU over the clients'. The later build has all the other work since 0.7.0 too.

| | 0.7.0 | a99864e1 | The aim, as a share of 0.7.0 |
| --- | --- | --- | --- |
| 16 nodes at scale 0.15, the night with cleanup | 3.35, 3.57, 3.48 | 2.57, 2.69, 2.60 | 0.47, and the floor is 0.19 |
| Its first night | 1.65, 1.68, 1.70 | 1.69, 1.75, 1.60 | |
| 200 nodes at scale 0.1, the night with cleanup | 4.71 | 3.76, 3.58 | 0.5 |
| The same with `--aged` | | 4.37, 4.22 | 1.15 times the row above |

At full scale each ran once, in turn, on 32 cores of an AMD EPYC, **without the final listings and restores**. The later build is 855e0aba.

| The night with cleanup | 0.7.0: the nodes' CPU, s; over the clients'; window, s; p99, s | Later |
| --- | --- | --- |
| 16 nodes | 213; 2.77; 12.7; 0.95 | 158; 2.12; 11.8; 1.37 |
| 1,000 nodes | 345; 4.35; 19.5; 1.54 | 196; 2.52; 14.1; 1.15 |
| The same with `--aged` | | 379; 4.16; 25.3; **9.69** |

The first night went from 287 s to 243 on 16 nodes, and from 418 to 326 on 1,000. The aged run stalled for about ten seconds, which was not traced.
One suspect is that a question whose round takes over 0.7 s goes to every cell by itself, so that being late adds work.

The stall came again in three of three further aged runs, with counters, on a busier host. The build lacked the other work that landed just before a99864e1.

| Setting | The nodes' CPU, s | p99, s | Groups | `shard.holds` | `cell.Exchange` | `peers.probe` |
| --- | --- | --- | --- | --- | --- | --- |
| As it is | 363 | 7.8 | 114 | 100,000 | 124,000 | 57,000 |
| Groups wait for 512 members | 345 | 6.8 | 127 | 97,000 | 118,000 | 44,000 |
| That, and rounds 200 ms apart | 311 | 5.2 | 100 | 87,000 | 102,000 | 65,000 |

Groups already have over 400 members there. Each still costs about 850 polls, so they hardly share rounds. Over half of the CPU is outside the catalog cell.

**The aims for small machines are missed.** On 16 nodes the night costs about three quarters of what it did, and most of that gain came earlier, from [counting by refs](cost-of-lines.md).
No one thing bounds it. In a profile of the night with cleanup, sockets and frames took 29%, handshakes 12%, the scheduler and the collector 11%, applying 9%, Raft and its log 7%, shards 7% and the index 6%.
The floor assumes that a call costs only its bytes, and that a replica decodes nothing.

Groups wait for 64 members at most. A higher bound might save more where the cells are many, and lengthen the window. On the aged store it made them no larger.
