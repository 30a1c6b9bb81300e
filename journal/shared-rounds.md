# Shared rounds, and cells that fill evenly

## The problem

[Keeping small packs in two cells](night-on-many-cells.md) made R19 cheap on 1,000 nodes, but the fullest cell held 47 times the mean. A real store has chunks in every cell, from its large backups,
and one cell cannot take a site's small writes for long. With chunks everywhere, each group asked each cell twice, once for its claims and once for R19. R19's answer took a barrier, and both took a call to every node.

## Each change

`bench night --nodes 160 --scale 0.16 --at-once 640 --nights 2`, under `perf`, on five cores of a busy machine. One run each, and like runs differ by a tenth.
Each row adds to the one above. Other work landed between the rows, and made the catalog's nodes dearer. So the last column, for the other nodes, says more.

| Change | Fullest cell over the mean | Nodes' CPU a backup, ms: night 1 | Night 2 | Of that, outside the catalog cell |
| --- | --- | --- | --- | --- |
| Two cells take all small packs | 8.7 | 6.23 | 4.45 | 0.93 |
| Packs go by their sources (a15e8340) | 1.13 | 9.53 | 6.27 | 2.39 |
| Rounds, one poll a group, no barrier (f311bd40) | 1.18 | 7.54 | 5.16 | Not split |
| One beat for idle nodes (32a7a98b) | 1.09 | 6.55 | 4.69 | 1.38 |
| Stamps, and two nodes left out (cf1e67ff) | 1.16 | 6.52 | 4.88 | 1.27 |

The three parts of f311bd40 were not timed apart.

**Placement.** Each source has a usual cell, by a hash of its name, and all that it saves alone goes there. A group's pack goes to the least used of its first 16 sources' cells.
So in a crowd a source can gain a cell each night. Splitting a group's pack by cell would prevent that, but costs twelve shard writes and two log entries for each cell, and a crowd's rounds would still ask every cell. That was not built.

**Rounds.** A question for over four cells is one call to a collector at each site. Sharing at each entry node would have multiplied the rounds by the entry nodes. A question never joins a round that has started, so R19 is as it was.
If the collector is silent, the asker turns to the cells.

**One poll a group.** A group's claim polled the nodes about refs that its confirmation covered too. It now only claims.

**No barrier in a quiet cell.** Each answer to a poll says where that node's log ends. If a majority of sure voters end no later than the asker has applied, nothing newer is committed.

**Stamps.** Answering polls fell from 131 to 35 µs a backup. Half had gone on opening files. A stamped file is now checked by its size and mode, and is not opened.
So a file that is there but no longer opens, as after a change of its owner, is found only by the next read, as rot is. Leaving out two nodes costs 25 ms when another hangs.

**The beat.** An idle node took 2.04 ms of CPU a second, and now 1.46. Half was the scheduler, waking for a dozen timers that now fire together. Cells without a catalog compare with their twins every ten seconds and not every second, and greet them without a barrier.

## The trade-off on 1,000 nodes

`bench night --nodes 1000 --nights 2` on an idle 32-core AMD EPYC, in this order, **without the final listings and restores**. The new builds had a fault from other work, since fixed,
which took applying to 0.87 ms a backup, from about 0.3. So compare them with each other.

| Build | Profiled | Waited for the host, s | Night 1, s | Night 2, s | Its p99, s | Its nodes' CPU, s | The same until `gc` ended | Fullest cell |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8291fbc0 | No | 337 | 27.4 | 11.8 | 0.76 | 194 | 248 | 47 |
| Even, rounds 50 ms apart | Yes | 108 | 31.3 | 16.1 | 1.32 | 287 | 345 | 1.13 |
| 8291fbc0 | No | 4 | 21.4 | 10.7 | 0.80 | 177 | 209 | 47 |
| **Even, rounds 100 ms apart** | No | 1 | 20.9 | 13.6 | 1.23 | 241 | 273 | 1.09 |
| 8291fbc0 | No | 3 | 20.1 | 10.3 | 0.76 | 171 | 202 | 47 |
| All small packs in one cell | Yes | 20 | 19.1 | 12.2 | 0.99 | 204 | 224 | 48 |

**Even filling costs at least 0.7 ms a backup, and the aim of 1.5 ms is further off for it.** It was kept, since one cell is cheap only while the others are empty.
The last row is `BatchCell` with its candidates cut to one.

A round calls about 800 nodes, and by the two profiles takes roughly 0.2 s of CPU, nearly all in waking processes and in sockets. R19 needs four nodes' fresh word for each pack, so only fewer rounds can cut that much, and each gap is a wait for backups.
Rounds and idling each take about two cores for as long as the window lasts, however many backups it has. Both shrink with the window.

Doubling the gap for all sites failed the test in which one cell hangs, which allows others a wait of 20 ms on 20 cells. So only larger sites double it.

## What is left

- A group asks about its inherited refs only after its lookup. Asking as it opens would hide much of the wait for a round.
- A node dials a further connection for large shards when it first stores one. On 160 nodes those were most of the second night's handshakes.

## The exact rules

Each commit asks every cell that holds one of its chunks whether it can read them. Once a store has filled, a batch of small backups has chunks in nearly all cells, so batches share the asking.
A question for more than four cells goes to each site's collector, which is the last working node of cell 0. The collector asks each cell once for all the questions that have come since its last round began.

| Limit | Value |
| --- | --- |
| Time between rounds in a rush | For each cell that the last round asked, 1 ms or half of a usual answer's time, whichever is longer. That is up to 300 ms in all, or 150 if 16 questions shared the round. After a pause, four start at once |
| Wait for a cell in a round | 0.5 s, or up to 2.5 s while over four are late. The asker then turns to those cells itself, or to all if the collector is silent |
| Packs in one question | 32,768. A larger one goes straight to the cells |

The cell's node then polls its cellmates. One that has a whole shard gives a stamp for the shard's file, which is void once any shard in that file has changed or the node has restarted.
Later polls ask only whether the stamps stand, so a node looks once at each file, however many packs are asked for. They also leave out two nodes, unless another is 25 ms late.
