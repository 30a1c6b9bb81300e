# N31: One source's crowd of large backups slows other sources

Fixed for backups that begin early and send late. A bucket still takes no turns. No backup fails.

**Found by** a run of 100 backups at once on sixteen nodes that shared one core. Another source's small backups took up to 11 s. [One source's many backups](../sources-take-turns.md) has the runs.

**Cause.** A source took turns as its backups begin. Those that began on idle nodes and sent later all sent at once.

**Tried.** Each large put asked its cell's leader for a turn, and gave it back afterwards. A source had two turns, and one that was not given back lapsed after 10 s. In simulated time the slowest small backup fell from 3.4 s to 0.46 s, in three runs of three.

**Why it was not kept.** Two puts at a time also bound a lone backup on idle nodes: by arithmetic, to 16 MiB for each round trip between the sites, however many cells there are. The number of turns must grow while the cell answers promptly, as that of backups does. That was not built. Simulated time has no processors, so it can only be judged on real ones.

**Fix.** An upload takes its turn at its first `Query`, which comes just before its data, so a lone backup is never held back. The allowance grows only while no node keeps a small backup waiting.
In simulated time the slowest small backup fell from 3.3 s to 0.12 s, in four runs of four. The run on real processes was not repeated.

**On real processes it still shows,** as `greedy-source-slows-all` does on 0.8.0. The nodes had one core, and each row has the slowest of about 75 small backups, which mostly took 0.2 to 0.6 s.

| The crowd's clients ran on | The slowest, s | When |
| --- | --- | --- |
| Three cores, one of them the nodes' | 3.8, 4.9 and 4.5 | The first three or four, while a hundred processes started |
| One other core | 4.9 and 2.9 | Two or three in a row, about ten seconds in |

By reading, the second row is the nodes' to mend. Starved clients are slow between their `Query` and their put, the nodes are idle meanwhile, and the allowance doubles. Then each of sixteen doors lets 8 MiB in at once. A turn for each put would bound that, and is not built.

**Test.** `TestN31_ACrowdThatSendsLateSlowsNoOtherSource`. One queue for the storing of all packs stands in for the processor. `TestKnownBug_N31_ABucketsLargeObjectsSlowOtherSources` shows what is left, with a queue that is four times as slow.
