# V10: Some faults stall backups for longer than the two seconds that are promised

Open. No backup is lost.

**Found by** the recorded check and the simulation, as N78, N78a and N31.

**How it shows.** An entry node that is cut off from the other nodes, and not from clients, holds the backups that it has just taken for 4 to 8 seconds. A node that freezes again and again, or whose host starves it, is not demoted. [The recorded check](../recorded-check.md#stalls) and [slow nodes](../slow-nodes.md#a-host-that-starves-its-node) have the runs and the guesses.

**Test.** `TestKnownBug_V10_AnEntryNodeThatOnlyClientsReachStallsBackups` shows the first. A single cut showed it in one run of six, so the test cuts each node off in turn.

**What failed.** Two patterns of repeated freezes were tried in simulated time, on a leader and on a follower. The slowest backup took 1.8 s, so that fault still has no test.
