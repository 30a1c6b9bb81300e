# One mode at every size, and few catalog cells

This replaces the machinery of [a thousand nodes](thousand-nodes.md), the hubs and routers of [the index](index.md), and the count of fronts in
[separate machines](separate-machines.md).

## The problem

At 2c308be a cluster of more than eight cells ran other code than a smaller one: convoys on a beat, a lazy and thrifty log, and two more stages
for index rows. No whole-node test reached it. Forced on in a small cluster, it gave an old answer after a rollback (R16), since a follower could lag by 0.8 s.
And it did not work: 1,000 processes took 35 s over a night that 16 did in 7.

The cause was arithmetic. 2,048 backups at once over 100 cells are 20 each, and a durable batch costs the same syncs however few it holds. Waiting
for company only traded time for them. So all of that went (5157eb9, 9348ba9), and few cells take the backups (e33258b).

## How many, and which

| Rule | Why not |
|---|---|
| By cells alone | Eight cells on 128 small machines want all eight. Fifty on one machine want one or two. No rising function gives both. |
| By load, with a controller | The last controller talked itself down. And a change in mid-night moves index partitions, which makes duplicates. |
| By the number of sources | Sources stay where they start, so the first cells would end a third fuller than the last. |
| **By hosts** | Kept. It is known when the cluster is made, and changes only when an operator adds hardware. |

Only the last was built; the others lost on paper. The least was two, so that a development cluster tested several catalogs, until [that proved dear](quiet-cells.md#the-cost-follows-the-number-of-groups).

The first version took cells 0 and 1. `init` deals neighbouring cells to the same hosts, so 11 of a site's 20 hosts had no gateway. Now each next cell is the
one that shares fewest hosts (084863f). Large backups of compressible data went from 2.0 to 2.5 million chunks a second. The night did not gain, since it waits on latency.

A cell that holds only packs is marked `joining` in the map, with a second flag that says it takes packs. The released client thus sends it no backup and
leaves it out of listings, with no code kept for that client.

### Few against all

1,000 nodes on 40 eight-core machines, in 62 cells a site, 20 ms apart, with eight generators and 2,048 at once; one run each, at about 084863f. Every listing and restore matched.
The machines' traffic goes through software tunnels, and their speeds differ by up to a factor of two.

| Catalog cells | First night, s | Last night with cleanup, s | Its p50 and p99, ms | Its nodes' CPU a backup, ms |
|---|---|---|---|---|
| 2, the default | 9.2 | 4.9 | 174, 400 | 5.3 |
| 8 | 8.5 | 5.8 | 202, 760 | 11.5 |
| All 62, a fifth of the backups | 9.8 | 2.3 | 340, 720 | 31 |

At that rate all 62 would take about 11 s over a whole night. Each group calls every node that holds part of the index, so both the number of groups and the cost of each grow with the cells.

## A source stays where it is

Before, a source moved when a cell was added, and lost its parent, its guards and the count of its quota. Handing those over would need a pin across cells (R3).
Instead the map records the order in which catalog cells opened. That gives each source a short list of the cells that it can have started in, and the client lists each in turn.
The list has one entry, and costs no call, unless the source would now start in an added cell. The price is that an added cell relieves the others of no source that they have.

Large sources were to be sent to a cell among all. That was not built. Their packs go to every cell anyway, and the catalog cells' nodes, which verify them, are on
nearly every host of a site of up to 64. Past that, the link between the sites is the limit long before 64 gateways are.

## The index has one hop

A group has hundreds of rows, so there is nothing left for a hub to gather: with eight catalog cells, a hub would see a call every few milliseconds and answer it in one or two.
Rows go straight to their owners, with no gap. That is 24 calls a group for each catalog cell of eight nodes. A popular chunk is asked for once for each backup of a group, in one call.

## Filling cells evenly

| Choice of a pack's cell | Fullest of 62 cells, over the mean |
|---|---|
| The emptier of two at random | 1.91 |
| At random, unless another is an eighth emptier (48ebd44) | 1.29 to 1.46 |
| In turn, with the same exception (f1424ae, kept) | Not measured at that size |

The first went by news of free space that was minutes old, and that counted only the nodes which the writer had happened to call.

## What cells without a catalog cost

Calls were counted by method in a trial build, and idle nodes were profiled.

- **Probes for slow nodes** were 1.3 calls a backup on 200 nodes, and each round has four syncs. On a saturated disk every write lags, and each lag started a round. The old code
  rationed them only past eight cells. The first cure rested after any round that found nothing. That let a lossy link go unnoticed, and its test failed. Now a node rests only if the controls were late too.
- **Marks.** Each cell asked every cell for marks, though 48 of 50 had none: 10,000 calls for two cycles, on nearly as many new connections. Cell 0 now asks those once, and passes on their word.
- **Compaction** waits for clients to pause, but a cell that gets a few packs a second never looks busy. Cell 0 now compacts first.
- **The index's check of new refs** took a barrier in every cell for every owner. It now takes one only where a pack is missing.
- **The benchmark's own poll** of `status`, ten times a second, called every node. It now starts as the night ends.
- **Idle,** 200 nodes take 0.29 cores, mostly to wake for heartbeats and pings. That is 1.4 for 1,000, or about 0.1 ms for each backup of a night. It was left.

Two things that looked like scale were not. Nodes that spun at 700% were issuing credentials: each issue read all the others (8e0bb8f). And one set of three machines once
spent 15 s in user code after large backups had been written. That did not recur in nine runs on others, and is not explained.

## Threads

Only the development launcher limited a node's threads. With 32 each, 1,000 processes took 77 s over the first night, against 35 to 51 s with one, so the rule now lives in the node, where
installed hosts with many disks get it too. Batch scheduling went from the launcher, since the package never had it.

## A killed leader

A follower whose calls were refused waited two ticks before it told the voters, who then waited three. It now tells them at once, and all give up after two. In simulated time a proposal
stalls for 0.30 s, where the manual had half a second. A paused leader still costs 1.1 s.

## Where it stood at 0.4.0

[The next step](quiet-cells.md) traced the stall, and has later figures.

| Aim | Measured | What it ran into |
|---|---|---|
| 1,000 processes on 32 cores: 7 s, p99 0.5 s | **Missed.** 18 to 34 s over four settings just after groups came, and 32.7 s with a p99 of 11 s at 4804459 | See below |
| Nodes' CPU a backup, twice that on 16 nodes | **Missed.** 11.7 ms against about 1.8 | The same |
| 1,000 nodes on 40 machines: 2 s, p50 70 ms | **Missed.** 4.9 s and 174 ms, against 8.5 s and 320 ms | Latency: the machines were mostly idle. It ran before the batchers lost their gaps |
| 4 million new chunks a second | **Missed.** 2.5 million of compressible data, against 1.2; 1.35 million of random data | The generators' CPU in the first case, and in the second the tunnels, whose one thread was 80 to 90% busy |
| Growth from 32 to 256 cores | Not measured | The machines could not be had |
| The slowest backup under 1 s after a kill | **Missed.** 1.7 s for a leader, and 1.02 s for an entry node | |
| ... and under 2 s after a pause | **Missed.** 2.5 s and 2.1 s | |

The faults are one run each of half a night on 16 nodes, in which no backup failed. That machine's processors waited for their host, 255 s in all during the thousand's run and
about 40 s in each of the others, so these times are upper bounds. No run without a fault was made beside them.

The thousand ran with one catalog cell (19.3 s) and with one entry node a cell (18.2 s), against 22.2 s, in trial builds that stopped before the restores. Neither came near, so the size of groups is not all that is wrong.
At 4804459, cells without a catalog took 352 of the nodes' 607 CPU-seconds, and the floor has not been found. The second night's calls:

| Call | Count | Note |
|---|---|---|
| The logs' exchanges | 269,000 | For 1,503 groups, of 35 backups each, and for cleanup and heartbeats |
| Probes, and requests for them | 77,000 and 66,000 | Resting after overload does not stop the requests, nor each node's first round |
| Reads of key shards | 94,000 | 1.8 a backup |
| Index rows | 80,000 | 53 a group |
| Pings; clock readings; claims | 32,000; 27,000; 23,000 | |

The p99 is a stall of about ten seconds that was not traced. Next to try: ask for probes only from nodes that serve clients, as the old code did; and send a catalog cell's packs
to one other cell for seconds at a time, so that few logs are awake at once and each round holds several packs.

## The exact rules

The catalog cells are cell 0 and those that share the fewest hosts with it and each other. A cluster made before there were catalog cells keeps all the cells that it had as such.

When `cell add` or `node add` brings enough new hosts, the next cell becomes a catalog cell while the cluster runs. None ever stops being one.

- **A source stays in the cell that has its backups.** Its next backup finds its parent, and its guards, quota and retention policy go on
  as before. A first backup that is still running or parked counts too. So the new cell takes only its share of the new sources.
- A source that the new cell would have taken asks it first, which costs each of its backups one more connection.
- The new cell's share of the index is rebuilt from the packs' tables. Until then, chunks of that share may be stored twice.
- A client of an earlier release does not ask, and starts such a source afresh in the new cell.

### Where the work goes

| What | Goes to |
| --- | --- |
| A small backup | One of four entry nodes of its source's cell: the second to fifth, since the first tends to lead. A client that meets a crowded one chooses among up to eight from then on, and among one fewer after each eight days in which all had room. If they share a host, only the second is used. The next node stands in for a dead one, and a backup [leaves one that is far behind](../docs/cells.md#entry-nodes-that-fall-behind). |
| A large backup's lookups | Every node of its source's cell, in turn. |
| A large backup's packs | Straight to each cell in turn, up to 8 cells for every 128 packs. A cell passes a pack on if it is failing, or much fuller than one drawn at random. |
| A batch's pack | Each entry node sends 256 MiB to one cell, and then moves on to the next. In a rush, other uploads' packs of under 2 MiB go there too. At other times, a backup that is alone in its batch goes to its source's usual cell, which is chosen by its name. A cell with an eighth less free space than the mean is passed over, and the entry node's own cell stands in for every catalog cell. |
| Index lookups and new entries | A hub: one node for every two catalog cells at each site, with the next standing in for a dead one. It passes them in shared batches to the owners. Every node of a catalog cell owns a share. A large backup looks up few chunks, and finds their neighbours in the tables of their packs. |
| Claims on stored chunks | A node of each cell that holds some, at each site. Those on more than four cells go in [rounds](shared-rounds.md#the-exact-rules). |
| A restore | The backup's cell opens it. The client reads straight from each cell of which it needs 2 MiB or more, in calls of at least 256 KiB. The backup's cell gathers the rest. From 12 MiB of a cell on, it asks the nodes that have the shards for their own pieces, and joins those itself. |

So the cells fill evenly to within 256 MiB for each entry node, and a store of a few GB lies in a few cells.

A cell that cannot store a pack gets none from other cells for 30 s. A backup that was waiting for that pack tries again.

A client that cannot reach a cell, or whose call fails there, goes through its catalog cell, and tries the other again after 30 s.

### A cell without a catalog

Such a cell gets too few packs to see for itself that backups are running, so each pack says whether its sender is busy. The cell's
compaction, merging and scrubbing then give way as a catalog cell's do, for up to 0.8 s after the last such pack.

The node that runs a `gc` holds back each cell's compaction until the rush is over. If it goes on, the cells begin at different times, within a second for each cell.

An idle node exchanges a heartbeat with its leader every two seconds, calls the twin every ten, and pings a cellmate after 30 s without word from it. It connects only to the
nodes that it calls. `status` asks every node, so poll it no more often than you need.
