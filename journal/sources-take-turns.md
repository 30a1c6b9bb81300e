# One source's many backups

**This design is not in the product.** Its test still failed now and then, so it was committed (ed05de7d, 1bd120ba) and removed. The fault is the known issue N31.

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

**The aim is missed at the crowd's start.** In the first run of the last design, 84 of 85 small backups took under 0.9 s, and the second took 2.0 s, while a hundred clients were starting and shaking hands.
In simulated time, five uploads slipped in before the first were counted, and the test failed with 1.1 s. A source's second upload now asks too, which gave the 1.3 s. The test then still failed once in four, with 1.03 s,
so the leader now lets the count settle before it decides, and not after. It still fails in 2 runs of 10, with 1.01 and 1.10 s. Real processes were not timed again with that.

**Limits.** Only a shortage of processor time is noticed, and not a full disk queue or link. Many sources under one credential are not held together. A backup waits a minute at most, so a crowd of very long ones does all run in the end.
