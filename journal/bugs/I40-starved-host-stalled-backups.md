# I40: A starved host stalled backups for up to 7 s

Partly fixed. No backup fails.

**Found by** the measurements of 0.8.0, with 2,048 backups at once and two nodes of one cell stopped for 90 ms of every 100.

**Cause.** Each backup is a new process, which does not know that its entry node is demoted, and that node was too starved to turn it away. The client waited 0.4 s for the handshake,
and then went to the node's one stand-in, which could be on the same host.

**Fix.** An entry node has two stand-ins, on other hosts if there are any. The wait for the handshake is unchanged: a shorter one slowed healthy nights.
[The journal](../entry-nodes-by-host.md#a-starved-host-on-one-machine) has the figures, and what is left.

**Test.** `TestAnEntryNodesStandInIsNoEntryNodeAndOnAnotherHost`.
