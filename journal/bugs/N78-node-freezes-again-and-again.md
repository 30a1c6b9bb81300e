# N78: A node that freezes again and again stalls backups

Open. No backup fails.

**Found by** [the recorded check](../recorded-check.md#stalls), with stalls of 2.7 to 4.4 s.

**Cause.** Each freeze earns the node more patience, so nobody fails over, and each step of a backup waits out another freeze. Probes excuse a freeze as a wait for a processor, so the node is not demoted.

**Tried,** in simulated time.

| Design | Slowest backup of each run |
| --- | --- |
| None | 7.7 to 14 s |
| A caller that has seen two silences of one node within 30 s, and of no other, asks it last for 10 s: for shards, keys, calls to a cell and lookups in the index. No vote or leadership moves. | 1.9, 1.9 and 6.4 s |
| That, and the client [moves a call](V10-backups-stall-past-two-seconds.md) that has taken 0.7 s | 0.8 to 1.95 s, in six runs |

The backup that took 6.4 s had begun before the second silence, probably at the freezing node itself.

**Why neither was kept.** The first is not enough, and the second has a cost that is not bounded yet. By reading, the first also lets nodes disagree about the index's hub, since a node does not pass itself over, and racing backups could then store chunks twice.

**Test.** `TestKnownBug_N78_ANodeThatFreezesAgainAndAgainStallsBackups`. It switches demotion off, as a frozen node's excuse does. With demotion on, the slowest backup took 1.8 s, most likely because a muted node's timers run and so excuse nothing.
