# N78a: An entry node that only clients could reach held up its backups

Partly fixed. Repeats of its test under load then showed a stall of 4.1 s in one run of six. That was not traced, so the test is expected to fail again, with its workload and limit unchanged.
Since [cells watch for slow nodes](../slowness-as-routing.md), 29 runs of 30 have taken 0.6 to 1.4 s. The other took 4.0 s, which is one wait for an election, and was not traced either.
Since [late calls move](../noisy-hosts.md#moving-a-late-call), 22 runs of 22 have passed. That is too few to rule out one in thirty.

**Found by** the recorded check.

**How it showed.** A node was cut off from all others, and not from clients. The backups that it had just taken needed 4 to 8 s, although its cell had a leader again after 0.6 s.

**Cause.** The node refused new calls once it knew, but those under way went on. Each of their steps waited 4 s for an election, and their clients waited too, since the node answered its pings.

**Fix.** The calls of a backup, and each group of small ones, run under a context that ends once the node finds most of its cell's voters down (`gateway/cutoff.go`). The clients repeat their calls at another node.

To hang up on the clients, as a demoted node does, was rejected. Where most of a cell is really gone, a small backup that had logged nothing would then exit 6, and not 5. So a `Save` still waits for its group to say how far it got.

**Cost.** A timer for each such call. A commit whose cell loses its majority starts to use up its client's patience up to 8 s sooner.

**Tests.** `TestKnownBug_N78a_AnEntryNodeThatOnlyClientsReachStallsBackups` and `TestAnEntryNodeCutOffAtAnyStepOfABackupStallsItTwoSecondsAtMost`.
