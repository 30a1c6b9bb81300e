# Tricks against the runtime

Three passes of tuning had left code that worked around Go and the kernel. Each had paid for a path on which every backup made many small calls.
After [groups](group-commit.md) I took each out in turn. The rule was that a trick stays only if its loss shows above the noise.

Second night of `bench night` on the idle 32-core machine, in one sitting:

| Taken out | Seconds | Verdict |
| --- | --- | --- |
| Nothing | 5.16, 5.00, 4.72, 4.35 | |
| Raw system calls on sockets | 4.78, 4.44 | Gone, in 7a6fb55 |
| Growing stacks ahead, the pool of worker goroutines, and yielding before a batch | 4.79, 4.48 | Gone, in 7a6fb55 |
| Huge pages for the nodes' heap | 5.00 | Gone, in 812bfa6 |
| Our own pacer for the garbage collector | 4.71 | Gone, in 812bfa6 |
| 2 ms of timer slack | 5.08, with the nodes' CPU up by a seventh | Stays |

The two that touch the heap then ran whole nights, alternating:

| Seconds | With both | Without |
| --- | --- | --- |
| First night | 19.9, 15.5, 13.0 | 14.8, 14.2, 14.6 |
| Night 4 | 7.95, 6.05, 5.39 | 6.20, 5.10, 5.71 |
| Night 5 | 7.85, 6.30, 6.53 | 6.67, 6.07, 6.02 |
| Night 3 of `--real --scale 0.1` | 0.34, 0.31, 0.31 | 0.37, 0.33, 0.34 |

Two were tried again later, switched from night to night in one run (5bb53ae). Neither came near 5%:

| Seconds | Without | With |
| --- | --- | --- |
| Growing stacks ahead | 5.82, 6.29; 7.55, 7.08 | 5.87; 7.19 |
| Batch scheduling of the nodes | 5.95, 5.80; 7.14, 7.04 | 5.84; 8.49 |

Pebble's test-only scheduler went too, and [came back](quiet-cells.md#an-idle-node-woke-twenty-times-a-second): on 1,000 nodes it took the CPU of the cells without a catalog from 52 s to about 30.

## What it costs
The night of large machines is about 7% slower without them. A profile of night 5 shows 3% of the nodes' time in growing stacks, which the workers had avoided.
I took both losses: the window did not get longer, and `GOGC` and `GOMEMLIMIT` now mean on a node what they mean anywhere.

Large buffers still ask for huge pages, in `base/buf`. I did not try without that.
