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

## Not done

- **Keeping to one cell for a stretch of packs.** A site now makes about 13 packs a second, and a round of the log takes a few milliseconds, so no two would share one.
- **No epoch entry in a cell without a catalog.** It would save two of the five rounds of a `gc` there. But the cell can become a catalog cell at any time, and an upload under an old epoch could then claim a reclaimed chunk (R10).
