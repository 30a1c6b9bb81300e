# V10: A node whose host starves it stalls backups

Fixed. No backup fails.

**Found by** a night on 128 machines, of which one lost 58% of its processor time. V10 first named three other stalls too: [N78a](N78a-cut-off-entry-node-held-backups.md), which is fixed, [N78](N78-node-freezes-again-and-again.md) and [N31](N31-crowd-slows-other-sources.md).

**Cause.** Probes excuse a wait for a processor, so the node is not demoted. It answers its pings, so its clients stay.

**Tried.** To demote such a node [did harm](../slow-nodes.md#a-host-that-starves-its-node), and was removed.

Then the client moved the one request. It gave the first try of each call of a backup 0.7 s, unless that had over 256 KiB, and then repeated it at the next node. In simulated time the slowest backup fell from 8.7, 11.1 and 13.3 s to 1.8, 1.9 and 2.2 s.

**Why that was not kept.** It still missed the two seconds in one run of three. And a client cannot tell one slow node from a slow cluster. By reading, slow disks, a thin link or a flood would have every `Save` and commit done twice, just when there is least to spare. The simulated flood passed, but has no processors to run short of. A move needs evidence that the next node is quicker, and a ration such as the stand-ins have.

**Fix.** A node that is late and gets less processor time than the busiest of its cell is [demoted](../slowness-as-routing.md), and no seat changes for it (`TestV10_AStarvedNodeIsPassedOverAndNoSeatChanges`). One that answers probes in time, or is the busiest, is not.

Its backups leave it instead, once [the door times whole calls and a backup's calls count together](../noisy-hosts.md#moving-a-late-call).

**Test.** `TestV10_BackupsLeaveAStarvedEntryNodeThatPassesItsProbes`, which passed 48 runs of 48. A queue for all the calls of one entry node stands in for its processor.
