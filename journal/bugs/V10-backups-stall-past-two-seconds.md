# V10: Some faults stall backups for longer than the two seconds that are promised

Open. No backup is lost.

**Found by** the recorded check and the simulation, as N78, N78a and N31.

**How it shows.** An entry node that is cut off from the other nodes, and not from clients, holds the backups that it has just taken for 4 to 8 seconds. A node that freezes again and again, or whose host starves it, is not demoted. [The recorded check](../recorded-check.md#stalls) and [slow nodes](../slow-nodes.md#a-host-that-starves-its-node) have the runs and the guesses.

**Test.** `TestKnownBug_V10_AnEntryNodeThatOnlyClientsReachStallsBackups` shows the first. A single cut showed it in one run of six, so the test cuts each node off in turn.

**What failed.** Two patterns of repeated freezes were tried in simulated time, on a leader and on a follower. The slowest backup took 1.8 s. The likely reason is that a muted node's timers run, so it reports no wait for a processor, and is demoted where a frozen one is not.

**Models of the others.** Simulated time has no processors, so these tests stand in for them. They show each mechanism, and their figures mean nothing.

| Test | Stands in by | Slowest backup |
| --- | --- | --- |
| `TestKnownBug_N78_ANodeThatFreezesAgainAndAgainStallsBackups` | Switching demotion off, as a frozen node's excuse does | 7.7 to 14 s |
| `TestKnownBug_V10_AStarvedEntryNodeIsNotPassedOver` | A queue for all the calls that one entry node makes | Over 2 s |
| `TestKnownBug_N31_ACrowdThatSendsLateSlowsOtherSources` | One queue for the storing of all packs | 3.3 s |

**Would a cure need a new protocol?** By reading, N78 and N78a do not: a caller's patience and a cut-off node's waits are local. The starved host needs a demotion that moves only clients, and N31 a turn for each put. Both would be new calls between nodes, but hints that no stored state depends on. Neither was built.
