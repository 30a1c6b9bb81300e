# The night on 16 nodes

## The problem

On 16 nodes a backup cost the nodes 2.14 ms of CPU, and the night with cleanup took 6.6 s. The aims are 1.0 ms and 3.5 s. [Earlier work](night-on-many-cells.md) had helped only wide clusters.

**Both aims are missed.** This page says what was gained, and what is in the way.

## How it was measured

Times on the busy development machine moved by a third between like runs, so a trial build counted calls, rounds and syncs. Those repeat within about a tenth, and the number of groups moves them.
The counts are of `bench night --scale 0.3 --nights 2 --at-once 1024` on five cores: 15,600 backups and 1,560 erasures, one run each. Each row includes those above it.

| Change | Exchanges of the logs | Syncs of the logs | Rounds | Other |
| --- | --- | --- | --- | --- |
| None | 22,240 | 10,792 | 1,394 | |
| Thrifty rounds | 12,053 | 7,792 | 1,405 | |
| Gaps between batches, and one call for many erasures' leases | 10,550 | 6,949 | 1,237 | Calls about leases: 3,120, then 707 |
| Stacks grown while shallow | 12,482 | 8,053 | 1,447 | Growing stacks: 78 to 92 µs a backup, then 38 to 47 |
| The collector's pace | 11,762 | 7,704 | 1,364 | The collector: 65 to 88 µs, then 53 and 70 |

## What was built

**Thrifty rounds** (`cell/thrift.go`). A round went to seven followers, and its commit to all seven again. A busy leader now sends it to three, tells only the proposer of the commit, and sends the rest together every 50 ms. That timer is also the hedge: a silent voter costs one such wait, and then loses its place. A cell that is not busy behaves as before.
At first a leader stayed busy for two seconds. `TestFullDiskIsNeverAcknowledged` then hung, since it expects every node's disk to meet an entry that is proposed after a second's rest. It now stays busy for half a second at most.
One burst could also make it busy. `TestR8_ABackupThatFiveOldDisksLackIsListedAsCopying` then failed every time: its five disks go back at the instant of an acknowledgement, and the other three had yet to get the entry. Thrift now needs a load that has lasted a quarter of a second.
**Under such a load that cost remains:** for up to 50 ms an acknowledged entry is on four of a site's disks, where it used to reach all eight within a few. If all four go back or are lost just then, the cell must catch up from its twin. Only a majority was ever promised.

**Gaps** (`batch.Limits.Gap`). A thousand erasures at once passed through batchers that allow many batches in flight, and crumbled into batches of a few. In a crowd a batch now waits 3 to 100 ms after the last. A lone caller never waits. I had expected the rounds to halve. They did not move beyond the noise, since on five cores the batches were already further apart than that. Only the calls about leases clearly fell.

**Stacks** (`base/stack`). An earlier try gained nothing because it cleared its large frame. The frame is now in a branch that never runs.

**The collector** (`node/collector.go`). A node may gather a second's garbage, up to 512 MB. A fixed `GOGC` or a ballast would cost that memory on idle nodes too. The 16 nodes together took 0.1 to 0.3 GB more.

**One group at a time while the log is slow** (`gateway/groups.go`). A group left as soon as the last was prepared, so groups collapsed to a few members when processors were short. These runs are of 64 nodes with four catalog cells on five cores: the second night of 6,240 backups, 512 at once, without cleanup. The clients' CPU stands for the machine's speed at the time.

| Design | Groups | Nodes' CPU over the clients' |
| --- | --- | --- |
| As it was | 568, 436 | 7.3, 7.0 |
| At most two groups are being committed (d88fa0f9, replaced) | 547, 415, 454 | 7.1, 6.9, 6.7 |
| **After a round of over 10 ms, only a full group leaves beside another** | 239, 221, 187 | 5.6, 5.2, 5.8 |
| The same, and slow calls make the log thrifty (3319ac35, removed) | 183, 193 | 5.4, 5.7 |

The first rule seldom applied, since a commit takes only twice as long as a preparation. Always running one group at a time would add most of a commit to each backup of a light load. On 16 nodes and five cores the groups went from 129 to 94, in one run each. It has not been run on 32 cores, where groups were nearly full already.

**Entry nodes follow the load** (`remote/entry.go`, `gateway/load.go`). A node says in its answer to Hello whether it is crowded or has room, and the client widens or narrows its choice for its next backups. A redirection would act in the same night, but costs a second handshake, which is a third of an entry node's work. Narrowing takes eight days a step, so that backups between the peaks cannot take away the peak's nodes. Nodes on one host are not affected, and **its gain has not been measured.**

**Three wasted reads on every replica.** A twin decoded each member that it had just filed (11 µs a backup), and an erasure opened the disk's files for an empty table (12 at the homes). A search by halves for a source's newest backup, new for buckets, took fifty scans for each erasure: applying went from 438 µs to 254 once small sources had one scan again.

## Under a light load

Waiting for company could slow backups where processors are to spare. So `bench night --scale 0.05 --at-once 48 --nights 2` ran alternately without and with thrift, gaps and the rule for groups, on five cores:

| Second night | Window, s | p50, ms | p99, ms | Nodes' CPU, s |
| --- | --- | --- | --- | --- |
| Without | 9.23, 8.99 | 163, 152 | 254, 280 | 31.0, 32.1 |
| With | 7.34, 7.74 | 130, 127 | 250, 261 | 21.0, 21.7 |

An earlier run with them took 9.24 s, so the window's gain is within the noise. With a fault halfway, one run each, the slowest backup took 0.51 s for a killed leader, 0.56 for a killed entry node, 1.21 for a paused leader and 1.46 for a paused entry node. None failed. A paused entry node also makes the window 14 to 15 s, with or without these changes.

## On 32 cores

`bench night`, alternating, with the first four changes and that search. The machine waited for its host throughout, and less with each run, which flatters whichever build ran second. Only the last pair is near fair. The new build counted its calls, and its first run was profiled.

| Pair | Waited for the host, CPU s | Night 5, s | p99, ms | Nodes' CPU, s | Clients' CPU, s |
| --- | --- | --- | --- | --- | --- |
| 1 | 3,283, then 1,737 | 16.99, then 13.14 | 1,027, then 793 | 168.9, then 134.5 | 68.4, then 61.8 |
| 2 | 1,075, then 327 | 10.89, then 11.61 | 685, then 3,185 | 135.4, then 118.8 | 56.9, then 56.4 |
| 3 | 189, then 59 | 8.33, then 7.38 | 533, then 466 | 120.7, then 104.2 | 52.1, then 52.4 |

## What bounds it

Microseconds for each backup, from that profiled night. Its total is 2,480, so the figures are about a quarter high. It had 230 groups, and 1.5 calls between nodes for each backup.

| Cause | µs | Why it stays |
| --- | --- | --- |
| The client's connection: handshake, accept, close, two calls | 450 | `crypto/tls` repeats the key exchange on resumption. The client pays 600 more for its end. |
| Applying on 16 replicas | 330 | See below. A third is erasures. |
| R19's polls, before they were shared | 170 | |
| The index, before its hubs | 140 | |
| The scheduler: sleeping and waking | 190 | It follows the calls. |
| Writes and syncs of logs, keys, shards and marks | 190 | Each is promised. |
| Checking chunks and trees, and the parent's key | 180 | R1, R2 and R14 |
| Other calls, packs, records and the collector | 830 | Nothing in it is over 70. |

## What was not built

Several of these were [tried later](night-redesigns.md).

| Design | Most that it could gain | Why not |
| --- | --- | --- |
| Five of eight nodes apply no groups | 8%, in a trial that was safe only without faults | Every node judges its own key shards and its mark by its own replica, and answers reads from it. Each needs another source first, and a node that must take over would first need a snapshot. |
| One intent and one doubt for a group, and none for each member | About 2%, by the profile | Adoption after old disks goes by each member's own rows. |
| Opening beside the first crossing | Nothing | The opening already runs beside the lookup, which the pack must wait for. |
| Telling the twin after the client | A crossing, 23 ms | The marks of both sites must cover a commit before it is acknowledged, and they travel in that crossing. |
| Raising six marks of eight; keys always on the same six nodes; one call for many erasures' shredding | About 1% each, by their counts | |
