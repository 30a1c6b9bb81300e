# N78: A node that freezes again and again stalls backups

Partly fixed. No backup fails.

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

**Fix.** Probes no longer excuse a freeze, so the node is [demoted](../slowness-as-routing.md), and the slowest backup took 0.4 to 0.5 s in three runs.
The patience still grows, which shows where the node cannot be demoted: with demotion off, three runs gave 0.9, 2.2 and 14 s. That takes three other demoted nodes in its cell, or [noisy hosts](../noisy-hosts.md), where the verdict takes 10 to 20 s.

A third slow node is now demoted too (`TestN78_AThirdNodeThatFallsIllIsDemotedToo`). Every write must then wait for one of the three. Beside two nodes that sent 0.1 s late,
the slowest backup took under 2 s in 18 runs of 20, and 2.2 and 2.8 s in the others, so that scene is not kept as a test.

**An entry node that cannot be demoted.** Every call of over 0.9 s was traced, in eight runs of which four failed. The late backups were those of the freezing node's partner at the twin.
Its calls to "any member" always start at that node, and took up to 9.5 s, since each thaw of a millisecond answered a ping. Such a call now leaves a node that has lately been silent and is so again for 0.6 s,
if the next node in line answers a ping within 0.2 s (`peers/frozen.go`). That witness keeps a full link from counting as a freeze. The caller then asks the node last for 5 s.
It costs a timer for each call to another cell. Those calls then took 1.4 s at most.

**Still open.** The freezing node's own clients are still late in two runs of five, by up to 13 s. That was not traced. While clients dialled a stand-in after 60 ms, 75 runs of 75 stayed under 1.8 s,
but [that slowed healthy nights](../entry-nodes-by-host.md#a-starved-host-on-one-machine).
A freezing leader or hub that cannot be demoted stalled backups for 4 to 9 s, in 16 runs of 16. One caller cannot pass those over: a spare hub knows of no race, and a leader needs an election.

**Tests.** `TestN78_ANodeThatFreezesAgainAndAgainStallsBackupsTwoSecondsAtMost`. With demotion off, `TestN78_TheTwinPassesOverAFreezingNodeThatCannotBeDemoted`
and `TestKnownBug_N78_AFreezingNodeThatCannotBeDemotedStallsBackups`.
