# Stints, and what else grew with the cells

## The problem

After [shared rounds](shared-rounds.md), a backup cost the nodes 3.67 ms on 1,000 nodes, against 1.8 on 16. The aim is 1.5. A profile of all processes through a second night, on a busy machine,
had 124 s in the 20 nodes of the catalog cell and 112 s in the other 980. Little of that was work on bytes. It was the waking of processes: for R19's polls, for one pack and its round of the log, for cleanup's rounds, and for heartbeats.

**The aim is still missed, and most of the gain below is a young store's.** The last section has the cost once chunks lie in every cell.

## Stints

| Where a group's pack goes | Verdict |
| --- | --- |
| The least used of its sources' cells | What there was. Each pack wakes a sleeping cell at each site, whose nodes then sync their log twice and their mark once for that pack alone. |
| One cell, until it is an eighth fuller than the others | [Tried before](night-on-many-cells.md). On one machine it never moves on. |
| One cell for a share of its free space | Not built. The benchmark's figure would depend on the size of its disk. |
| **One cell for 256 MiB from each entry node, and then the next** | Kept (c7389b7b). As many cells work as there are busy entry nodes. |

With two entry nodes, two nights fill about ten of 50 cells, so by arithmetic the fullest holds six times the mean. At 60 GB it would hold at most about 1.4 times. A longer stint would make two nights cheaper, and 60 GB less even.
A young store's mass restore also reads from fewer cells. That was not measured.

The first version gave a stint only to groups of 16 sources or more, and every cell still got packs. I guessed that the small groups at the start of a night were the cause, and moved them too (6d8ec89f). That changed little.
The packs came from the few backups that need an upload of their own. Those under 2 MiB now follow the stint in a rush (8234deb8). On 25 cells, the cells with any pack went from 24 to 9, and two of those have nearly all the bytes.

## Other costs that grew with the cells

| Cost | Change |
| --- | --- |
| Each cell told every other, each minute, that it had lost nothing. On 1,000 nodes that is 5,000 barriers, and about as many handshakes, since idle connections close after a minute. | Only catalog cells are told, unless there are or just were losses (f71cc92a). |
| Each cleanup logged the site's list of duplicates in every cell. | A cell without a catalog gets only its own. |
| A cell took a rush to last 0.2 s for each cell after its last pack, so `gc` idled for 10 s after the window. Under stints, most cells would not hear of a rush at all. | The node that runs the `gc` waits, since it knows (b3e78d3d). |
| Two idle cellmates could take turns to ping, and each connection then timed out in between. | The lower ID pings first (3302b0ed). This was found by reading, and not measured. |

## The figures

`bench night --nodes 1000 --nights 2` on an idle 32-core AMD EPYC, alternating, **without the final listings and restores**. The new build has the first version of stints, the table above and [gathered drops](index-drops.md).
They were not timed apart. Each cell gives the old build, then the new.

| Pair | Night 1, s | Night 2, s | Its p99, ms | Its nodes' CPU, s | Their CPU from the end of night 1 until `gc` ended, s | Of that, outside the catalog cell | That time, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 30.6, 17.4 | 13.4, 10.0 | 1125, 785 | 232, 161 | 337, 174 | 181, 60 | 27, 12 |
| 2 | 21.5, 16.9 | 12.2, 9.4 | 990, 616 | 209, 155 | 251, 168 | 118, 57 | 24, 11 |
| 3 | 18.9, 18.4 | 11.4, 10.0 | 883, 702 | 196, 157 | 237, 185 | 111, 61 | 23, 13 |

So a backup went from 4.03 ms to 3.02. The nodes' memory fell from 35 GiB to 29.

## The gap between rounds

The gap went by the site's cells, so a group whose chunks lay in six of 50 still waited up to 100 ms. It now goes by the cells that the last round asked, and grows when they answer slowly (fff8bf1b).

These are single runs of one trial build with all the changes above, on the same kind of machine. For the spread store, the first 700 MiB from each entry node went in stints of 12 MiB. That stands in for a store of 25 nights or more.

| Store | Gap | Night 2, s | p99, ms | Nodes' CPU, s | Cores outside the catalog cell, before and after cleanup |
| --- | --- | --- | --- | --- | --- |
| Young | 100 ms, profiled | 11.8 | 924 | 198 | 3.6 to 5.2 |
| Young | 100 ms | 11.2 | 1253 | 183 | 3.4 to 5.5 |
| Young | **The new rule** | 9.8 | 746 | 163 | 4.5 to 5.5 |
| Spread | 100 ms | 15.9 | 3136 | 264 | 6.0 to 7.3 |
| Spread | 200 ms | 12.8 | 1908 | 190 | 3.9 to 5.6 |
| Spread | **The new rule** | 12.1 | 1148 | 213 | 5.8 to 7.3 |

Like runs differ by a tenth or more, and the spread store's two runs at about 100 ms differ by far more, for no known reason. So this shows no gain in CPU from the new rule. It was kept for the lowest p99 on both stores.
A gap of 200 ms saves about two cores on the spread store, and backups wait for it.

## What bounds the figure

**A spread store costs 3.7 ms a backup or more, which is no better than before.** Its rounds take two to three cores while the window lasts. R19 needs a fresh word from four nodes of each pack, so a round wakes 800 processes.

| Idea | Why it was not built |
| --- | --- |
| One node answers for its cell, from what the others last told it | That word is older than the Save, which R19 forbids. |
| Place a cell's packs so that a few nodes can vouch for all | Those nodes would hold a shard of nearly every pack, and fill first. |
| Keep the runtime's monitor thread asleep, with raw system calls on sockets | It is a tenth of the other cells' CPU. But a poll must look at a file, which wakes it anyway. |
| Log a cell's next epoch with its sweep | It would save two of a `gc`'s four rounds in each cell, which I estimate at 2%. A restarted cell reads from its epoch which cycle has begun (R16). |

A later `perf` profile of 19 nodes without a catalog, in a spread store of 160 nodes on two busy cores, found no local change worth making. The runtime's monitor thread took 18%, its scheduler 16%, and writing and reading sockets 20%.
Answering the polls took 4%. So the cost is that of waking, and only fewer rounds or fewer nodes in a round can cut it. Leaving a third node of ten out of each poll would save an eighth of that, where the packs allow it, or by arithmetic under 2% of the night. It was not built.

Of a young store's 3.0 ms, about 2.1 are in the catalog cell, and 16 nodes pay most of that too. In the profiled run the other cells took 66 s: about 18 in the transport, 13 in the runtime, 12 in writing, reading and compacting shards, 10 in their logs and 3.5 in R19's own code.
