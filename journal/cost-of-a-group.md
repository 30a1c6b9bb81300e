# The cost of a group

This goes on from [groups for every backup](commit-path.md), which left three problems.

1. On 1,000 nodes, an aged store's night stalled for 5 to 10 s, and cost twice a young one's.
2. On 16 nodes, the p99 had gone from 0.95 s to 1.37.
3. A group costs over 200 calls whatever its size, and [on separate machines](where-the-time-goes.md) each step in a row is slow.

A trial build counted every call by method, and each of the log's exchanges by its messages. `perf` sampled all processes, and the samples were sorted by half seconds.

## The stall was compaction again

The suspects were R19's fallback, cold dials and probes. All three were there, but as effects. These are samples of 600 nodes on five cores, at a quarter of the scale. A row has 1,250.

| Half second | Clients | The entry nodes | Storage cells: compacting | Their logs | Their probes and handshakes |
| --- | --- | --- | --- | --- | --- |
| 6, a usual one | 301 | 355 | 0 | 28 | 0 |
| 8, cleanup's cycles | 141 | 121 | 1 | 266 | 0 |
| 10 | 82 | 130 | 155 | 112 | 56 |
| 13 | 29 | 38 | 45 | 39 | 150 |
| 16, over | 293 | 282 | 1 | 17 | 0 |

[Compaction gives way in a rush](quiet-cells.md), and the node that runs `gc` judges that by the backups that its log files. It took a pause of 200 ms for the end.
Groups had since grown so large that they came further apart than that. So at the first gap, every cell began to rewrite its segments at once. A young store has bytes in only a few cells, and so hid it.
The stall then made the index think itself idle, and it flushed too.

A node that files groups now stays busy for 1.5 s after each. With that and the rounds below, the same run's p99 went from 4.4 s to 2.1, and its probes from 19,900 to 6,300.
**Compaction is no cheaper for it.** It runs after the window, as it was meant to, and as a young store's does.

## R19's rounds

The 850 polls for each group were no sign that rounds were not shared. Two entry nodes each had one group under way, so there was nobody to share with.
A round's cost goes by the clock: eight calls in each cell, a few times a second, however many groups there are. Only the fallback grew with the groups.

| Option | Verdict |
| --- | --- |
| **Nobody turns to the cells while over four are late** | Kept. A group used to ask all 100 by itself after 0.7 s. A few stragglers are still asked again after 0.5 s, and a silent collector is found by the transport. |
| **Rounds up to 300 ms apart, where cells answer slowly** | Kept, but a round that 16 questions share keeps the old 150. With 160 entry nodes a round costs each next to nothing, and the gap would only be a wait. |
| A poll that began after the Save counts for any refs, by its stamps | Not built. It is as strong, but a group's last member arrives as it leaves, so the group would wait for the next round all the same. |
| Ask about inherited refs before the index's lookup | Not built. The refs that the lookup finds lie in as many cells, and would need the next round. |
| **A cell's barrier runs beside its poll** | Kept. The answers count for each pack whose record the barrier has not changed. Before, a busy cell took them in turn, and a quiet one polled twice if any pack came meanwhile. |

On separate machines, a profile also caught 383 members of one late group asking again, one by one. Their group now asks for them if the two seconds are about to end, and asks a second time without those who need a silent cell.

## The p99 was one group at a time

Where the log is slow, a group waited for the one ahead to end, unless it was full. Full used to mean about 200 members, and had become 850. So each entry node ran its groups strictly in turn, and a third of the processors idled.
These are single runs of night 2 on 32 cores, in this order. The first run of a sitting tends to be slow.

| A group leaves beside the one ahead with | Groups | Window, s | p99, s | The nodes' CPU over the clients' |
| --- | --- | --- | --- | --- |
| A full command, as it was | 116 | 11.7 | 1.35 | 2.42 |
| 256 members | 152 | 8.7 | 0.54 | 1.91 |
| 128 members | 166 | 9.4 | 0.65 | 1.91 |

I had expected more groups to cost more. They cost less, though part of that may be the first run's slowness. On five cores, which never idle, the ratio stayed at 2.33.
The bound hardly matters below 256, since a group still waits until the one ahead has stored its packs. So it is now the 64 that gathering already had.

A group also gathered only after another had left. So the first backup after each pause made a group by itself, though many were known to be reading. It now gathers before it leaves.

## The fixed cost

These are the calls of a group of three on 16 nodes, with all else that the nodes do meanwhile. It has 8 log entries, and costs 95 ms of CPU on five cores of a busy virtual machine.

| Calls | Before | What became of them |
| --- | --- | --- |
| Entries, to seven followers | 49 | They stay. A log that is not busy puts each entry on every disk at once. |
| Notices of their commits | 36 | They stay: see below. |
| Barriers | 26 | A leader now confirms each read with a bare majority, and drops the spare heartbeats. That takes a barrier from 8 calls to 5, in idle cells too. |
| Proposals | 7 | Two go, with their notices, since decisions go straight to the twin's leader. |
| The index | 21 | They stay. |
| Shards, key shards, marks and polls | 11 each | They are the promises themselves. |
| Readings of the clocks | 14 for each reading | One a second in place of four. A reading counts for two seconds, as before. |

**Holding the notices back failed.** It took them from 36 to 13. But a backup that followed another at once, through a different node, then met a stale parent and fell back to an upload, in 75 of 200 runs of one test.
Only the last entry's notice matters, so a proposer could say that more will follow. That was not built, for a tenth of the calls.

No log entry was removed. Opening pins the parents, a pack's entry is in another cell's log on a large site, and the other four are R5 and R6. Telling the twin beside the home's outcome would let it list what the home does not.

A call costs about 0.4 ms there, and most of that is the waking of threads. Two tricks were tried again on that load, in two runs each:

| The nodes' CPU over the clients' | Runs |
| --- | --- |
| As it is, with two threads a node | 15.9, 15.5 |
| Five threads | 16.5, 16.9 |
| [Raw system calls](runtime-tricks.md) on sockets | 15.5, 15.9 |
| One thread | 12.6, 13.0 |
| Both | 12.9, 12.7 |

One thread saves 18%, since a goroutine that becomes ready then wakes nobody. A node could keep to one until it is loaded. That was not built: a single thread stands still for each read of a disk, which the load would not show,
and in a rush a group has 64 members or more, so that its fixed cost is about 1 ms a backup.

## Steps in a row

On separate machines some hosts lose half of their time to other tenants, and each wake-up there takes milliseconds. A group passes six rounds of the logs in a row.

- **Decisions, their confirmations and the marks go to the twin's leader.** Another node had to pass each on, hear of its commit and apply it. That takes four of about thirty one-way hops away, and one host out of the path. The groups of all entry nodes also share the twin's marks now.
- **A busy log's majority is its quickest voters,** by a moving mean of their calls. It used to be those that propose, which on separate machines is all of them, until one took 50 ms.

Neither was timed by itself. All the changes of this page were, on 16 nodes with four entry nodes a site, five cores and 128 backups at once. In the second night some nodes were stopped for about half of the time, by signals.

| Backups a second, in turn | Before (cba2faf6) | After (4d83d00d) |
| --- | --- | --- |
| No node is stopped | 509, 519, 524, 484, 543, 523 | 697, 590, 650, 571, 697, 610 |
| Some are | 244, 273, 210, 289, 237, 239 | 216, 257, 236, 248, 234, 237 |

**So they gain nothing where nodes are stopped,** and may lose a little. By reading, a group there waits for the slowest of six holders of its shards and of its keys, at each site, and only one round in twenty may turn to a spare early.
Placing those by each node's usual time, as the log's majority now is, is the next thing to try.

Letting the home's leader drive the decision would save two more hops, but it would build the twin's commands for the whole cell. That was not built.

## The catalog in columns

It was again not built. Applying is 14% of the nodes' CPU on 16 nodes, but a quarter of that is erasures, and opening and decoding take a fifth. Filing the members, which columns would shorten, is 6%.

## The figures

These are night 2 of `bench night --nights 2` on 32 cores of an AMD EPYC, in this order, **without the final listings and restores**. The new build is 4d83d00d, with all other work up to it.

| Nodes | Build | Window, s | p99, s | The nodes' CPU, s | Over the clients' |
| --- | --- | --- | --- | --- | --- |
| 16 | 0.7.0 | 9.95 | 0.78 | 174 | 2.76 |
| 16 | New | 8.23 | 0.75 | 117 | 1.83 |
| 16 | 0.7.0 | 8.98 | 0.58 | 163 | 2.82 |
| 16 | New | 8.35 | 0.76 | 121 | 1.95 |
| 1,000 | New | 11.06 | 0.91 | 192 | 2.92 |
| 1,000 | 0.7.0 | 13.96 | 0.99 | 265 | 4.17 |
| 1,000, aged | New | 13.78 | 1.34 | 213 | 3.08 |
| *Earlier, in the sitting above:* 1,000, aged | With the stall mended, and groups still in turn | 15.5 | 1.28 | 222 | 2.91 |
| 1,000 | That, with groups of 256 beside each other | 9.9 | 0.71 | 161 | 2.55 |

In each sitting the first run of 1,000 nodes was slow, perhaps since it touches 30 GB of fresh memory. That was the young store once, and the aged one once.
So the aged store's ratio is 5% and 14% above the young one's, but 21% if the two later runs are compared. **The aim of 15% is not shown.** Before, it was 65%.

| Aim, as a share of 0.7.0 | Aim | Now | Floor |
| --- | --- | --- | --- |
| The nodes' CPU on 16 nodes | 0.47 | **0.66, 0.69** | 0.19 |
| That window | 0.62 | **0.83, 0.93** | About 0.3 |
| The nodes' CPU on 1,000 | 0.5 | **0.70** | 0.13 |

**On 16 nodes no one thing bounds the CPU.** Groups have 300 members, so their fixed cost is under a tenth. The rest goes by the backup. This is one profile on five cores, scaled to 2.3 ms, beside the floor's unit costs, which were timed warm and alone.

| µs a backup | Now | Floor | What the floor leaves out |
| --- | --- | --- | --- |
| Sockets, TLS records and frames | 485 | 48 | The wake-up for each call, and the kernel's share of a new connection |
| Applying on 16 replicas | 370 | 68 | Seven rows for each backup, out of the processor's caches |
| Hello, the tree, the comparison and the record | 295 | 20 | Decoding the parent, and naming the line |
| The handshake, accept and close | 265 | 112 | `crypto/tls` around the key exchange |
| The scheduler and the collector | 240 | 0 | |
| The index | 185 | 30 | Its journal and its standby |
| Keys, marks, erasures and cleanup | 145 | 27 | |
| Packs and R19 | 120 | 27 | |
| Checking chunks | 105 | 60 | |
| Raft and its log | 90 | 0 | It counts only their bytes |

**The window** is all CPU over 32 cores, the clients' 63 s included, so 5.6 s at best today. About 22 cores are busy. Each entry node stores one group's packs at a time, and that takes a crossing of the link.

**On 1,000 nodes** the other cells add 45 to 70 s. Idling is about 8 of those. The rest is the waking of cold processes for packs, for cleanup's entries in every cell's log, and for polls.
An aged store adds about 70 rounds of 800 polls. Only a longer gap can cut those while R19 stands, and each backup would wait for it.
