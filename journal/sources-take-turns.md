# One source's many backups

**The problem.** One source ran 100 backups of 8 MB at once, on sixteen nodes that shared one processor. Another source's small backup took 11.5 s, against 0.1 s alone. The aim was under 1 s.

Large puts already wait for their turn at each gateway, and small backups pass that queue. They waited for the processor, at each of their many steps, behind the puts that all sixteen nodes had let in.
So no queue on one node could help. The source had to be held back across the cell, and before it sent its data.

## Options

Each figure is one run of real processes on a crowded machine, with the small backups made one after another.

| Option | Slowest small backup | The crowd took | Verdict |
| --- | --- | --- | --- |
| None | 11.5 s | 20 s | |
| A source's backups wait in a line at the leader, while the leader's own timers are late | 11.4 and 6.3 s | 19 and 17 s | The timers were on time until twenty had begun, and then let them go in bursts. |
| Always two at a time | 0.64 s | 31 s | It would throttle a source with many streams on idle nodes too. |
| Two at a time at least, and twice as many each half second while every node of the cell answers within 10 ms | 2.0 s, then 1.3 s | 29 s | The best so far. |

The crowd takes longer partly because some ninety small backups now get through beside it, where five did.

The wait comes before the upload is logged, so it holds up neither cleanup nor the closing of a case. A source with no other upload open does not ask.

That last design (ed05de7d, 1bd120ba) was removed, since its test in simulated time failed in 2 runs of 10, with 1.01 and 1.10 s. We blamed uploads that slipped in before the first were counted.

## The design that stays

**That guess was wrong.** With every Begin asking the leader, who remembers the turns that it has given, none can slip in. The test still failed, with 1.03 s (ddbc58a3).
Each site's leader allowed two, so four ran. A source now gets one fresh turn at each site, and the unchanged test has passed 13 times of 13.

One turn would let a slow dump hold up its database's log segments. So a turn is fresh for a second only, a source may have four in all, and none counts after ten seconds.

| Real processes, the nodes on one core | Slowest small backup | The crowd took |
| --- | --- | --- |
| The crowd's clients on a core of their own | 0.65 s, of 141 | 27 s |
| All clients on three cores, one of them the nodes' | 1.1, 1.9, 1.9 and 3.5 s | 28 s |

In the one run of the second row that was traced, only the backup during which the hundred clients started took over 0.61 s. So the aim is met only while the clients do not take the nodes' processor.

**Cost.** One call within the cell for each large backup or stream. A source's second backup at once waits up to 250 ms on idle nodes.

**Limits.** Only a shortage of processor time is noticed, and not a full disk queue or link. Many sources under one credential are not held together. A backup waits a minute at most, so a crowd of very long ones does all run in the end.
Buckets take no turns, since one endpoint speaks for many writers.

## The aim was missed

Later runs did not bear the first row out. The nodes and the small backups had one core, and the crowd's clients another, on a crowded machine.

| Build | Slowest small backups, s | The median, s | The crowd took |
| --- | --- | --- | --- |
| 1c0bf4a8 | 7.6, 5.7 and 2.2 | 0.07 | 22 s |
| 6f49f789 | 7.4, 7.3 and 1.1 | 0.05 | 25 s |
| The same | 11.2, 3.0 and 1.7 | 0.09 | 26 s |
| The same, with all clients on both cores | 2.7 | | |

The small backups were quick for the first seven seconds or so. The likely cause, which was not traced, is that a hundred clients on one core are slow to send their first data.
The nodes are idle meanwhile, so the allowance doubles until all have begun. A turn at the beginning cannot bound a load that comes later. The same holds for long backups.

| Option | Verdict |
| --- | --- |
| Let credentials alternate in each node's queue of large puts, and keep an eighth of it from any one | Built, and in 6f49f789. Another source's large put waited behind up to 512 MiB, or was refused. It now waits for one put more than those that run. Small backups never stood in that queue, so they gain nothing. |
| Widen the allowance only as uploads end | Not built. A source's many slow streams would begin one by one on idle nodes. |
| Rest after each put of a crowd, while the cell is busy | Not built. Each of sixteen nodes still runs one put before it knows of a crowd, and an S3 endpoint looks like one. |
| Have each put, and not each backup, ask a leader for its turn | Not built. It is the one that would bound the load, and needs a new call on the path of every large backup. |

In today's code, the allowance of one fresh turn and four in all doubles four times a second, while every node of the source's cell answers within 10 ms.

## Turns come before the data

An upload now takes its turn at its first `Query`, and not as it begins. The allowance also stops growing while any node keeps a small backup waiting for a quarter of a second. [The door](the-door.md) has the reasons and the figures.
