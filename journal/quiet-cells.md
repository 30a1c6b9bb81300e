# Making cells without a catalog quiet

This goes on from [few catalog cells](catalog-cells.md).

## The problem

At 0.4.0, `bench night --nodes 1000 --nights 2` took 28 s on 32 cores, where 16 nodes took 6. Its p99 was 11.7 s, worse than before there were catalog cells, and nobody knew why.
A trial build counted every call by method and by second, beside each process's CPU time and the disk's queue. Runs marked *16 cores* shared their disk with other work, and are one each.

## The stall was compaction

Half a night on 16 cores, at 9991fe2:

| Second | Saves | CPU of the 960 nodes without a catalog, cores | What they did |
|---|---|---|---|
| 1 to 4 | About 2,000 each | 4 | Stored packs |
| 5, 6 | 2,291 and 1,212 | 7 to 9 | Two cleanup cycles |
| 7 to 12 | 852, 126, 108, 20, 3, 84 | 14 | Trimmed, merged and compacted; then probed each other, since all were slow |
| 13 to 17 | About 400 each | 5 to 12 | Waited for the disk, over 1,000 threads at once |

Upkeep gives way on a node that serves over 20 requests a second. A cell that gets one pack a second never does, so all of them rewrote their segments in the middle of the night.
0.4.0 had cell 0 compact first, as a gate. But cell 0 holds a fiftieth of the bytes, and was through at once.

| Way to tell such a cell | Verdict |
|---|---|
| It asks a catalog node, and waits for the answer | Not built. A waiting call is pinged, so 1,000 of them cost more than the backups. |
| It scales its own meter by the number of cells | Not built. Three packs are too few to tell a rush from three lone backups. |
| **Each pack says whether its sender is busy,** and the log tells the whole cell | Kept (964bac9). It costs no call. |

That alone would have let all the nodes lose patience together, 2 to 8 s later. So the start is also spread over a time that grows with the cells. Three places for that wait were built:

| The wait is | Night 2 at 0.4 scale, 16 cores | What was wrong |
|---|---|---|
| On every node | 7.9 s | 980 calls stayed open, and were pinged |
| Before the trim (964bac9) | 6.2 s, with the ticker below gone | The index kept reclaimed chunks. Claims went from 7,000 to 19,000, and `duplicate_chunks` said 39,610 where the other two said about 80 |
| **After the leader's own trim, on one node a cell** (66016f8) | No slower: 6.9 s against 7.0, both with two catalog cells | `gc --wait` takes up to a second longer for each cell during a rush |

## An idle node woke twenty times a second

A profile of those nodes was 37% the runtime's scheduler and monitor: the price of waking, and not of any work. Pebble's compaction scheduler has a ticker, which [had been taken out once](thousand-nodes.md#idle)
and came back when two stores became one. Without it their CPU in that night fell from 52 s to about 30. With [fewer pings](slow-nodes.md), 200 idle nodes now take 0.17 cores, against 0.29, and each wakes about four times a second.

## The cost follows the number of groups

A group's pack wakes 20 cold processes, and its claims up to 100 more. That is about 75 ms of CPU, however few members it has. And groups shrink just when CPU is short: the clients get less of it,
fewer arrive while the group ahead is on its way, and the nodes take what the clients have lost. The whole night, on 32 cores that ran nothing else:

| Catalog cells | Entry nodes in each, at each site | Groups | Night 2, s | p99, s | Nodes' CPU, s | Of it, without a catalog |
|---|---|---|---|---|---|---|
| 2, as in 0.4.0 | 2 | 2,134 | 20.5 | 2.1 | 391 | 160 |
| 2 | 1, with 8 threads | 676 | 13.0 | 1.1 | 241 | 74 |
| 1 (b9230d4) | 2 | 408 | 10.3 | 0.85 | 180 | 66 |
| *16 nodes, on that machine* | 2 | 371 | 6.9 | 0.54 | 112 | |
| **1** | **1** (79f8a3e) | 264 | 9.8 | 0.99 | 170 | 54 |
| 1 | 1, with 12 threads for 6 | 276 | 10.3 | 1.0 | 180 | 61 |
| *16 nodes, on that machine* | 1 | 269 | 7.5 | 0.58 | 114 | |

The first two rows' processors waited longest for their host, so they are a little too slow. The second catalog cell had been there only so that development clusters tested two.
Tests now ask for it with `catalog-cells`, and a site of up to eight hosts has one.

The same circle explains first nights whose slowest backups last the whole window. With 16 nodes and the generator on two cores, groups had two members while 768 backups were under way:
they were waiting inside the generator, which got a seventh of the CPU. Machines that have their own processors cannot do that.

## On separate machines

Forty machines could not be had, nor the 128 for growth. These runs had 14 of two cores, with 16 nodes in one cell a site, 20 ms apart, and two generators of eight cores. They are one run each at 544b6a2,
of night 2 without cleanup. Traffic between machines goes through software tunnels.

| Design | Two at once: p50, ms | 128 at once: p50, ms | 2,048 at once: backups a second | Its nodes' CPU a backup, ms |
|---|---|---|---|---|
| An upload each (2c308be) | | 149 | 3,930 | 2.2 |
| **Groups, each leaving when the one ahead is prepared** | 84 | 127 | 4,970 | 1.5 |
| Up to three groups preparing at once, however small (a trial build) | | 147 | 5,010 | 1.6 |
| Seven entry nodes a cell, not four (a trial build) | | | 3,520 | 2.1 |

**A backup that has the cluster to itself takes 84 ms,** of which the two crossings are 40. That is over the 70 ms that was the aim for 40 machines, and with 2,048 at once it makes a night last 2.1 s, on any number of them.
I had guessed that the step from 84 to 127 ms was the wait for the group ahead, and that idle machines could afford more groups. They were slower, most likely because all of a cell's groups queue for the same log.
A whole night there, with every listing and restore checked, took 21.2 s, then 10.4, and 12.2 with cleanup.

**New chunks.** With 112 nodes on the same 14 machines, 16 first backups of 200 MiB stored 2.16 million chunks in 9.3 s, which is 0.23 million a second. A chunk cost the nodes' machines 72 µs, a fifth of it in the
tunnels, and the generators 38 µs. (That is from the ten machines whose counters could be read, which were 42 to 89% busy.) So 4 million a second would take 290 of the 40 machines' 320 cores, and 150 cores of generators, where eight have 64.

**Growth** was tried on one machine instead, at 36ea151, with the nodes and the generator on cores of their own. 16 nodes on 2 cores made 1,170 backups a second with cleanup, and 128 nodes in eight catalog cells on 16 cores made 5,540,
with eight times as many at once. That is 59% of linear, but it says little. A backup cost the nodes 1.7 times as much, and it cost the generator, whose work had not changed, 1.8 times: a core is slower when the whole machine is busy.
What does grow is the index: a group calls each of its owners three times, which is 24 calls with one catalog cell and 192 with eight.

A later attempt on separate machines, at a29e5f5, got none, so growth is still unmeasured. Whoever runs it must say how large the machines are, since catalog cells follow hosts and not cores.
By [the rule](../docs/scale.md#catalog-cells), 256 cores as 128 hosts have eight catalog cells, but as 32 hosts only two, against one on 32 cores. A site's entry nodes then only double
while the load grows eightfold. So eight-core hosts need a run with `catalog-cells: 8` beside the default.

## Where it stands

One run each, one after another on 32 cores that ran nothing else. The runs were stopped before their restores had all been checked.
A fifth of the night on 1,000 nodes, at 44052b9, ran to its end: both listings and 21,632 restores matched, and no duplicate was left.

| Night 2, with cleanup | Window, s | p99, s | Nodes' CPU, s | First night, s |
|---|---|---|---|---|
| 1,000 nodes, 2c308be | 35.3 | 6.3 | 643 | 37.5 |
| 1,000 nodes, 36ea151 | 10.2 | 0.83 | 170 | 23.7 |
| 16 nodes, 36ea151 | 7.0 | 0.47 | 106 | 17.4 |

| Aim | Result | The floor, and the designs that were run |
|---|---|---|
| CPU a backup at most twice that on 16 nodes | Met: 1.6 times | |
| No cell over 1.5 times the mean | Met: 1.16 to 1.18 | Nights of a fifth and two fifths the size gave 1.3 to 1.5, since a cell then has twenty packs or fewer |
| 1,000 processes in 7 s, p99 0.5 s | **Missed** | The same night on 16 nodes took all of the 7 s. On top come about 0.8 cores for being idle, and about 17 CPU-seconds in which every cell sweeps and trims. The designs are in the tables above |
| 40 machines in 2 s, p50 70 ms | **Missed** when last run, [at 4.9 s and 174 ms](catalog-cells.md#few-against-all) | 84 ms and 2.1 s. Three other designs are above, on 14 machines; two, eight and all catalog cells ran on the 40 |
| 4 million new chunks a second | **Missed** when last run, at 2.5 million | The generators' CPU, as above. Routers gave 1.2 million, and catalog cells on shared hosts 2.0 |
| 85% of linear from 32 to 256 cores | **Not measured.** The machines could not be had | No floor is known. [Earlier designs](separate-machines.md) gave 50 to 76% |

## Not done

- **Keeping to one cell for a stretch of packs.** It was not built. A site now makes about 13 packs a second, and a round of the log takes a few milliseconds, so few would share one.
- **No epoch entry in a cell without a catalog.** It would save two of the five rounds of a `gc` there. But the cell can become a catalog cell at any time, and an upload under an old epoch could then claim a reclaimed chunk (R10).
