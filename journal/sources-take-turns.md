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
