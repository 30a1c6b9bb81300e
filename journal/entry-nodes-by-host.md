# Entry nodes by host

## The questions

On 32 hosts, 18 entry nodes of 256 used 47% of the nodes' CPU while half of the hosts mostly idled, and one starved host tripled its cell's p99.
Which of more entry nodes, entry nodes placed by host, more catalog cells, and dropping a starved host shortens the night, and by how much?
One machine cannot tell, since there all nodes wait for the same cores. The smallest cluster that showed it is a quarter of the full size:
256 nodes on 32 four-core hosts, with 20 ms between the sites.

## The method

Several clusters shared one set of hosts, on different ports, and played their nights in turn. A trial build took its settings for each night from a timetable.
Eight eight-core generators each ran `bench night --no-cleanup --at-once 1024`, so 8,192 backups ran at once. Four generators, as in the run that raised the question, were two thirds busy and could not have shown a doubling.
Traffic goes through software tunnels, processors differ by up to a factor of two, and other tenants took 5 to 12% of the hosts, and up to 70% of the worst. So only nights of one set compare.
A rate is that up to the moment when 90% of a night's backups had ended.

## What each change gained

This is the first set, with 104,000 backups a night. Each figure is one later night, and each row includes those above it. The last two rows are of another cluster, and the third night of each, a patch day, is left out. So are four nights that began late and overlapped.

| Build | Backups a second | p99, s | The nodes' CPU a backup, ms |
| --- | --- | --- | --- |
| 0.8.0 | 7,800, 8,800, 8,900, 9,000, 9,000, 9,300, 9,800 | 2.2 to 4.4 | 4.1 to 4.8 |
| Four entry nodes a cell, placed by host | 8,700 | 2.3 | 4.7 |
| Seven, placed by host | 8,500, 9,800, 10,100, 10,500 | 1.7 to 2.3 | 4.5 to 5.7 |
| Two threads a node, and not four, which was dropped later | 10,200, 11,300, 11,900 | 1.3 to 2.6 | 3.9 to 4.7 |
| The hub's host kept free, and its memory as a table | 10,800, 10,800 | 2.1 to 2.3 | 4.1 to 4.5 |
| Stand-ins dialled early, which was dropped too | 10,300, 10,300, 10,900 | 1.7 to 2.5 | 4.2 to 4.3 |

The last two rows show no gain in a later night. With four threads, the last build had 10,300 in one night.
**A first night** went from 3,400 a second to 5,100 with all of these, after 3,300 with seven entry nodes alone. Its lookups fell from 430 to 260 ms, and its offers from 500 to 130.
One goroutine of the hub seeks every chunk about six times, and five sixths of its time went to a Go map's cache misses. `BenchmarkAHubsMemory` takes 1.7 µs a chunk with the table, and took 3.1.

| Tried and dropped | Backups a second | Why not |
| --- | --- | --- |
| Four catalog cells | 7,400, 8,500, 8,600 | The hosts were busier, and no quicker: 5.5 to 6.1 ms a backup. I had expected this to win. |
| Every node but the leader as an entry node | 7,800 | Smaller groups, and the hub's host had two. |
| One thread a node | 7,300 | The hub's lookups took twice as long. |
| Sending a backup on to a node that promises a fifth less, and not half | 6,300, 8,200 | About 10,000 calls were repeated. |
| Demoting each node whose host lost a third of the time that it wanted, over 20 s | 8,000 | Nine nodes went, five of them before the night began, and the starved hub only after seven seconds. |
| No watch for slow nodes | 7,900, 10,100, 10,400 | No difference shows. |
| Hedges without a ration | 8,300, 10,800 | Likewise, but for fewer repeated calls. |
| The hub's rounds without a pause | 8,000, 9,600 | Likewise. |

## The slow hub

Nights of one build differed by up to a third, and the steps said why. In the slow ones an offer took 105 to 160 ms against 30 to 60, and a lookup 150 to 200 against 80. An offer waits for nothing but the two hubs.
In both such nights whose hosts I looked at, west's hub stood on a host that lost 37 to 46% of its time, with under a tenth idle. West's backups then took half as long again as east's. That node was never demoted by probes, which on such hosts need 0.25 s of lateness.

So the hub's host is now the last to get an entry node, and a node in a rush demotes itself if its host has lost 40% of *all* its time over two seconds, and most cellmates' under half as much.
That differs from [the attempt that did harm](slow-nodes.md#a-host-that-starves-its-node) in three ways. An idle host cannot reach that share. A cellmate that has no reading counts for nothing. And no seat moves, and no watch runs.

**Its gain is not proved.** On the second set the nights with it were 1 to 12% quicker than those just before them without it, in four pairs of four. That is within the noise, and few hosts were that starved there.
A host that is short of processors for reasons of its own is not covered, since the kernel calls none of that stolen.

## Before and after

This is the second set, with 208,000 backups a night. 0.8.0 played one night to the new build's two, so the new store aged twice as fast. The new build's are the nights with self-demotion.

| Round | 0.8.0: backups a second | p99, s | Now | p99, s | Times |
| --- | --- | --- | --- | --- | --- |
| The first night | 2,970 | 6.6 | 4,620 | 5.9 | 1.56 |
| 1 | 6,700 | 6.1 | 11,520 | 2.1 | 1.72 |
| 2 | 6,930 | 5.8 | 10,550 | 2.2 | 1.52 |
| 3 | 7,020 | 3.6 | 9,700 | 1.7 | 1.38 |
| 4 | 6,850 | 5.6 | 8,730 | 4.2 | 1.27 |
| 5, in which the clusters' nights overlapped | 6,370 | 9.2 | About 7,100 | 3.5 | 1.1 |

**The aim of twice the rate is missed: the median is 1.4 times, and 1.2 on the first set. The p99 is under half on the second set, and no more than a fifth lower on the first.** No backup failed.

Why the later rounds were slower was not traced. Three replicas fell so far behind that a check gave up waiting for them, and 0.8.0's nights overran their turns. I suspected the two threads, on a store of two million backups.
So that cluster was started again alone, and a new fleet played nights of 104,000 with two and four threads in turn:

| Threads | Backups a second | p99, s | The nodes' CPU a backup, ms |
| --- | --- | --- | --- |
| Two | 11,700, 12,160, 12,160, 11,920 | 1.2 to 1.5 | 4.4 to 4.6 |
| Four | 12,650, 12,910, 11,560, 12,910 | 1.1 to 1.7 | 4.4 to 5.0 |

The age cost nothing, and two threads lost 6% where they had seemed to gain 10. So that change was taken out. The tables before this one have it, and 0.8.0 did not run beside these nights. Both listings and 274,560 restores then matched, and cleanup left 501 duplicates among 43 million chunks. No other nights had their restores compared.

| Round 2 | 0.8.0 | Now |
| --- | --- | --- |
| The window, s | 30.3 | 19.9 |
| The limit, s: the generators' 64 cores at 0.3 ms a backup, or the nodes' 128 at 0.6 | 1 | 1 |
| Half, and 90%, had ended, s | 13.3, 27.0 | 8.4, 17.8 |
| A backup: the median, the p99 and the slowest, s | 0.82, 5.8, 7.9 | 0.66, 2.2, 4.7 |
| Calls repeated | 16,921 | 2,570 |
| Hosts: computing, kernel, disk, stolen, idle, % | 22, 26, 1, 5, 47 | 28, 32, 1, 5, 33 |
| Mean wait, ms: outside, queue, preparing, committing | 174, 219, 403, 352 | 113, 124, 225, 291 |
| The nodes' CPU a backup, ms | 5.4 | 4.8 |

## What stands in the way

- **Processor time.** The hosts now work 60% of the time, where the busiest have a fifth left. With none idle, and no dearer backups, they would do 16,500 a second, or 2.4 times 0.8.0's. So twice needs cheaper backups as well.
  The tunnels and their kernel threads take about a third of the busy time. The nodes' profile is flat: applying the log has 18%, system calls 15%, allocation 12% and handshakes 9%.
- **The chain of steps.** In the quickest nights a backup waits 90 ms in the queue, 165 for its group to be prepared and 250 for the commit, of which the decision is 150. With 8,192 at once, twice 0.8.0's rate needs a mean of about 0.5 s, and it is 0.6.
- **The last backups** are those of entry nodes on the hosts that lose most. They hold up to twice their share of the waiting backups before any client is sent on.

## A starved host on one machine

A starved entry node gets an eighth of a rush's handshakes, and cannot even turn them away. Each such client waited 0.4 s, and then dialled the node's stand-in, which could be on the same host.
Traced backups began after the demotion and still took 1.3 to 1.8 s, against 0.4. Stand-ins are now on other hosts. In [a trial](trials/early-stand-ins.patch), a client whose connection was taken and then met silence also dialled one early, and as much later a second.
A refusal ahead of the handshake would cost a healthy cluster nothing, but it needs the starved node to run. It was not built.

At first that was after 60 ms, as in the second set's nights above. These runs had sixteen nodes with an address each, and 512 at once, on four cores of a busy machine. The two starved nodes ran for 4 ms of every 100.

| Three runs each, in turn | Before | With 60 ms |
| --- | --- | --- |
| The starved night: p99, s | 2.2, 1.8, 1.4 | 1.7, 1.4, 1.6 |
| Its backups a second | 740, 820, 1,270 | 740, 900, 850 |
| Its repeated calls | 870 to 1,050 | 260 to 460 |
| The healthy night before it: backups a second | 890, 1,110, 1,310 | **800, 720, 1,110** |

So being late added work again: healthy handshakes often take that long there, and each spare that wins makes small groups at a stand-in. With no fault, one build had a mean of 1,180 a second without spares and 980 with 60 ms,
over six nights each, and 1,120 with 150 ms, over four. With 180 ms, one pair of runs showed no gain in the starved night: a p99 of 1.7 s against 1.5. On separate machines none had shown either. **So the early dial was taken out.**

**The aims for 2,048 at once on 32 idle cores were not measured, and are most likely missed.** The backups that a node holds when it falls ill are 1% of such a night, and take the verdict's time, a question's and a whole backup more.
A third night with no fault has only 88% of the second's pace, and an eighth of the backups still wait 0.4 s for a handshake. The refusal ahead of the handshake is the next thing to try.

## The exact rules

Each catalog cell in turn takes as an entry node the first of its nodes on the least loaded hosts. A first node, which tends to lead, weighs 1, an entry node 2 and a hub 3.
A cell takes half of its nodes, but no more than the site's hosts over its catalog cells, and no fewer than four. So a cell of eight on eight hosts has the same four as before.
An entry node calls the twin's node at the same place in that order. Programs of 0.8.0 go by the order of the members, which only makes more and smaller groups during an upgrade.
