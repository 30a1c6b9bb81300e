# Slowness as routing

## The problem

A dead node costs a backup under a second, and a slow one cost far more. With 2,048 backups at once, one starved entry node of sixteen took the p99 from 0.5 to 11 to 14 s, and left a sixth of the throughput.
[The old probes](slow-nodes.md) looked only for 150 ms of delay, and excused every wait for a processor. A starved or freezing node passed them. Meanwhile a small backup waited for all six holders of its key,
four holders of its parent's, every owner of the index and both hubs. So any slow node, whatever its role, was on nearly every backup's path.

## How it was measured

A rig gave each of sixteen nodes a loopback address of its own, so that a cell had four entry nodes, with data in memory and 20 ms between the sites. It played three nights of `bench night`. The second was healthy,
and the fault struck a fifth into the third. *Starved* is SIGSTOP for 90 ms of every 100, and *freezing* for 1.5 s of every 2.5. Packets were dropped with `nft`, links narrowed with `tc`, and disks held with `fsfreeze`.
Most runs had `--scale 0.1 --at-once 256` on five cores of a machine that others were using, so healthy nights ranged from 400 to 1,270 backups a second. Each faulty night is to be read against the night before it.

## Finding the slow node

| Option | Verdict |
| --- | --- |
| Every node pings its cellmates ten times a second in a rush, as a prototype did | 70 calls a second at each node, all night. It was a second mechanism beside the probes, and it once shunned an entry node that was only busy. |
| Go by the times of real calls alone | Their sizes differ, and a follower calls nobody but its leader. They only start a watch. |
| Each caller ranks the twin's nodes itself | The twin's own cell sees them far better, and already sends its votes across. Callers would also disagree about the hub, which costs duplicates. |
| One watch of the whole cell, when some work lags (kept) | It replaced the first round, the second round, the requests for each, and their three rations. |

In a watch every node probes every other, each 50 ms. The yardstick is the third slowest, so two nodes can stand out and three cannot. The measure is the wait that half of the last eight rounds reached, so a hiccup of 150 ms is none.
A starved node shows 40 to 100 ms against its fellows' 2 to 5. A frozen or narrowed entry node was demoted about 0.3 s after the first call lagged.

**Busy or starved.** Both wait for a processor, and [an earlier attempt](slow-nodes.md#a-host-that-starves-its-node) failed for not telling them apart. The node now says how much processor time it is getting.
One that gets two thirds of the busiest's is excused, since its clients would only make the next node as busy. In the runs the starved node got 0.08 to 0.12 cores, and the other entry nodes 0.25 to 0.5.
What this misses is a host so slow that its node is both late and the busiest. That is left to the clients and the door, and to the next rule.

**A replica that falls behind.** On 1,000 nodes, a third of all waiting was at four entry nodes whose replicas were over 10 s behind their logs. Such a node answers probes at once.
So it also says how old the oldest committed entry is that it has yet to apply, and is judged by that in the same way. This has been tested only in simulated time.

**When all are slow.** The fellows' longest wait for a processor is added to the allowance, or the judge's own. I added the second after a starved node had found two healthy ones slow.
Five runs of `bench night` on one address, with data on disk, demoted nobody: two with 1,024 at once, and three beside fifty busy loops on the five cores. They had 2 to 153 watches, counted at each node.

**Returns.** A node with a narrow link passes its probes as soon as it has no work. It would come back every 10 s, and stall some backups each time. A relapse now doubles its time out.
My first version had each voter keep its own grudge. It failed, since only the first four ever saw the node fail, and another four the next time. It now follows the demotion, which all see.

## Hedges

Keys and shards share one `site.Spread`. A spare is asked when four of six have answered and the rest have had as long again and 30 ms. A node earns one such hedge in twenty rounds, and saves up to eight.
It starts with none, so a quiet cluster behaves as before. Without a ration the spare is asked after 0.3 s, as it always was for shards. The hedge notes the laggard, so the next rounds leave it out and need none.

A node never gets a second shard of one secret, so two nodes that miss an erasure still hold two at most (R15). The loser's copy is destroyed like that of a store whose answer was lost.

The index had the real choice.

| Option | Verdict |
| --- | --- |
| Give a late owner up, as the prototype did | A miss that is false stores the chunk again. |
| Send offers to a spare hub | It has heard of no race, so both racers win. |
| Turn to the standby or the other site, and go back to waiting unless that answer is sure (kept) | No knowledge is lost. |

An offer goes on with one site's answer only when the other is 150 ms later still. With 30 ms, two healthy nights of eight left 9 duplicates. I blamed the hedge, perhaps wrongly: a later night left 18 with no hedge at all.
Records still go to a demoted owner. They used to be withheld, and after 30 s that had the slowest node of the cell refill its part of the index.

## Leaders and seats

A demoted leader hands over, twice at once and then once a minute at most. A silent or demoted voter keeps its seat for 30 s or for good, while it is the only one that ails. One that refuses connections is replaced at once, as before.

To let every slow voter keep its seat failed an old test, in which a voter with syncs of 0.45 s is needed after others have died, and no election ends in time. So a demoted voter still loses its seat after eight calls of 0.2 s.
A starved entry node under 2,048 clients got that far in two runs of three.

## What each piece gains

Each cell is one run: the p99 of the faulty night over the healthy one's, the slowest backup in seconds, and the share of the throughput that was left. Each column includes those before it.

| Fault | Before | The watch | With hedges | With the rule for seats |
| --- | --- | --- | --- | --- |
| None | 1.1, 0.7, 94% | 1.2, 0.7, 83% | 0.9, 0.5, 92% | |
| Starved entry node | 10.1, 5.9, 33% | 1.6, 1.1, 99% | 1.3, 1.1, 92% | |
| Starved leader | 5.1, 3.4, 29% | 1.3, 0.7, 90%; 4 changes of members | | 0.8, 0.7, 85%; none |
| Starved receiver at the twin | 1.6, 1.9, 79% | 1.0, 0.6, 100% | | |
| Freezing node with no role | 2.6, 2.5, 58% | 1.3, 0.8, 91% | 0.9, 0.5, 101% | |
| Freezing hub | 3.1, 4.5, 41% | 2.3, 1.2, 79% | 0.9, 0.6, 94% | |
| Freezing entry node | 4.3, 2.3, 48% | 1.9, 1.7, 80% | 1.7, 1.6, 92% | |

The watch gives most of the gain. Hedges take away the first 0.3 s, which at 256 at once is a twentieth of the night's backups, and so decides the p99.

These are on 32 cores with nothing else running, with `--scale 0.5 --at-once 2048`, the two builds in turn, three runs each. The host's other tenants kept those cores waiting for 4 to 18% of the time.

| | Before | After |
| --- | --- | --- |
| Starved entry node: p99, s | 13.9, 14.4, 11.0 | 2.5, 1.4, 1.1 |
| Its share of the throughput | 23%, 15%, 18% | 45%, 68%, 89% |
| Its duplicates | 11, 47, 90 | **572, 5, 317** |
| Starved leader: p99, s | 1.5, 1.5, 4.7 | 0.7, 1.0, 0.7 |
| Its share of the throughput | 32%, 29%, 41% | 86%, 106%, 85% |
| Healthy second nights, backups a second (median of nine, and range) | 6,468 (3,616 to 7,365) | 6,701 (4,806 to 7,365) |

No cost to a healthy night shows, but that noise would hide one of 3%.

A backup of 250 MiB took 2.0 to 2.4 s and its restore 0.6 to 0.8 s, with no fault, a starved node or a freezing one, and nobody else was demoted. The old build took 2.6 to 2.9 s with or without a fault, so that run shows no harm and no gain.

## Every fault, against the aims

The aims were a p99 within twice the healthy night's, a slowest backup of 1.5 s, and 85% of the throughput. Each row is one run with 256 at once, in the same three figures. No backup failed.
The first column is of 1d8a37a3, and the second of b4bda69b, whose clients also race a late call at another entry node. Listings and restores were compared only in the second column's starved host, and matched.

| Fault | First | Second |
| --- | --- | --- |
| None | 0.9, 0.56, 99% | |
| Starved: no role; hub; receiver | 1.0, 0.50, 98%; 1.1, 0.55, 94%; 1.1, 0.73, 95% | |
| Starved leader | 1.6, 0.68, 86% | |
| Starved entry node | 1.4, 1.06, 93% | 1.4, 1.19, 103% |
| Starved host, with two nodes | 1.5, 0.93, **83%** | 1.5, 0.76, 90% |
| Freezing: no role; leader | 1.2, 0.68, 95%; 1.4, 0.81, **84%** | |
| Freezing entry node | 1.6, **1.52**, 96% | 1.8, **1.51**, 92% |
| A disk that is slow; that stalls | 1.1, 0.70, 93%; 0.8, 0.46, 110% | |
| 5% loss: no role | 1.2, 0.50, 91% | |
| 5% loss: entry node | 1.5, **1.53**, 90% | 1.4, 0.97, 89% |
| An entry node at 4 Mbit/s | **2.2**, 1.30, **79%**; in an earlier run **5.0**, **2.28**, **83%** | 1.4, 1.00, 90% |
| Killed: leader; entry node | 0.9, 0.52, 90%; 0.8, 0.42, 109% | |
| Killed: hub; receiver | Beside a compiler on the same cores: 1.8, 0.97, **64%**; 1.4, **1.83**, 87% | 1.2, 0.60, 92%; 1.1, 0.65, 94% |
| Paused: entry node; leader | | 1.9, 1.15, **81%**; 1.6, 0.75, **84%** |
| Paused: hub; receiver | | 1.3, 0.63, 95%; 1.2, 0.74, 98% |
| 20 Mbit/s between the sites | | **2.7**, 1.28, **49%** |
| Four times the clients | | 2.3, 1.56, 163% |

## A starved entry node, beside 0.7.0

These are ae77a672, whose clients race, and 0.7.0 in turn, three runs each, with `--scale 0.4 --at-once 2048` on 32 cores with nothing else running.
Each run had one cluster with no fault and one with the starved node. No backup failed. **Listings and restores were not compared.**

| | 0.7.0 | Now | Aim |
| --- | --- | --- | --- |
| Starved: p99, s | 19.7, 17.4, 23.4 | 1.05, 1.07, 1.14 | |
| The night before: p99, s | 0.52, 0.51, 0.53 | 0.41, 0.47, 0.45 | |
| The one over the other | 38, 34, 44 | **2.6, 2.3, 2.5** | 2 |
| Starved: the slowest, s | 25.5, 19.1, 26.5 | **1.59**, 1.41, **1.72** | 1.5 |
| Starved: backups a second | 787, 876, 755 | 5,683, 6,603, 5,637 | |
| The night before | 5,960, 6,284, 6,012 | 7,647, 7,761, 7,647 | |
| The share that is left | 13%, 14%, 13% | **74%**, 85%, **74%** | 85% |
| Starved: retries | 146, 87, 319 | 822, 821, 542 | |
| Starved: duplicates | 0, 13, 123 | 11, 7, 10 | |
| No fault, night 2: backups a second | 4,804, 6,500, 5,909 | 7,536, 8,031, 7,482 | |
| Its p99, s | 0.84, 0.50, 0.58 | 0.40, 0.43, 0.46 | |
| No fault, night 3: backups a second | 5,293, 6,541, 5,960 | 7,123, 7,591, 7,298 | |
| Its p99, s | 0.66, 0.53, 0.59 | 0.50, 0.44, 0.52 | |
| Its duplicates | 0, 8, 0 | 9, 18, 11 | |

The starved night's p99 is an eighteenth of 0.7.0's, and **all three aims are missed** by the medians. The first run had an election, and the other two had two changes of members each.
Healthy second nights run 1.28 times as fast as 0.7.0's, by the median of six, but third nights with no fault leave more duplicates.

## What bounds each miss

These are by reasoning from the logs, and no single backup was traced.

- **A leader.** Every backup of both sites stands still until the verdict and the election, about 0.35 s. That is 7% of a night of 5 s, and would be nothing in a long one. A quicker verdict would depose leaders for a hiccup.
- **A frozen or paused entry node.** It can neither hang up nor refuse. The slowest backups are most likely those that it had told of room, which wait a second for it. A quarter of the new clients also wait 0.4 s for its handshake,
  since each is a new process and knows nothing. Only the client can shorten either.
- **A starved entry node with 2,048 at once.** The same, and 1,600 to 2,300 backups were turned away after their handshakes, which alone may fill a tenth of a core. That count is from before clients raced.
- **Its duplicates.** A backup that is sent on stores its chunks again if the slow node has published them and has yet to store them. One night with a starved host still left 165. I did not check that cleanup removes these.
- **The thin link** is the limit itself, and no node stands out.

Not measured: a thin link with sixteen times the clients, large trees, the restore storm, arrivals that do not wait for earlier backups, several cells, and separate machines.

## The recorded check

It has two new faults, a starved and a freezing node. With seed 82202, `--seconds 130 --pace 6 --only slow_starved,slow_freezing,stutter` and its limit of 2 s on stalls, 8 faults and 5,823 requests gave no violation.
Each site ended with exactly six key shards for each backup, and no duplicate. Seed 82201 had not finished, since I had not built `lockvault-s3`. The simulation has the kind `slow`, which exercises the hedges but demotes nobody.

## The exact rules

A write of shards or keys, a read of a key and a lookup each go to several nodes at once. When most have answered, the last two get as long again and 30 ms.
Then a spare node is asked too, and the late one is asked last for 2 s. One round of calls in twenty may do that so early, and the others after 0.3 s.
If the index's hub is late, the other site's answers for it.

A call or a write to the log that takes 50 ms, and stands out from the node's other work, starts a watch. The nodes of the cell then probe each other and their disks every 50 ms, for about half a second.
A node is slow if half of its probes take 15 ms more than four times as long as those of all but two of its cellmates. The cause does not matter, except that the cell's busiest nodes may wait for a processor.
A node is slow too if it applies the log a second later than four times their backlog. It asks for that watch itself.

A node may spend 48 rounds of probes at once, and earns one every 2 s. On noisy hosts it soon has none left. Its rounds are then 2 s apart, and a node must be 0.25 s late, and not 15 ms, to count as slow.
So where nodes are late by turns, none is demoted unless it is grossly late for about 10 s. That ends once the cell has needed no watch for a minute.

A node that half its cell find slow is demoted, as long as most of the cell is not:

- It turns away new calls of backups and restores, and the backups that wait for a group. Other calls go on, though a backup's leaves once it is late. An entry node's clients go to a cellmate that is no entry node.
- The twin and other cells call its cellmates. They leave a call to it only once that has taken 0.4 s.
- It hands the leadership on. A cell does that twice at once, and then once a minute at most.
- It keeps its vote. An election that needs the vote waits for it.
- It gets new shards only if fewer than six others can take them, and is read last. The standby answers for its part of the index.
- It keeps its shards and its copy of the log, and erasure still waits for it.

It is probed again every few seconds, and is back 10 s after it last failed. If it soon fails again, that wait doubles, up to about two minutes. `status` names it in `nodes_slow`.
When three or more nodes of a cell become slow together, none stands out, so none is demoted. Probes cover only the disks of data and keys, and the links inside a cell.

On virtual machines, a busy leader also hands over if its host has lost 40% of the processor time that it wanted over the last 20 s or so, and a voter's under half as much. It must have led for a minute.
