# One broken link

**The problem.** A stress run dropped the packets between a cell's leader and one follower for 40 s, under twelve clients. A dead node stalls backups
for 2 s at most. This stalled 16 of 187 for over 5 s, the slowest for 30.0 s. The recorded check had seen a backup of 38 s under the same fault.

The follower gave up on its leader. The other voters still heard the leader, so they rightly refused to elect another, and the follower stayed without one.
It refused calls only if most voters were silent, so it went on taking backups, each of which waited for a leader again and again.

## Options

The first three were judged by reading the code, and not built.

| Option | Why not, or why |
| --- | --- |
| A node without a leader refuses calls at once | It cannot tell this from an ordinary election, in which refusing sends every client round the cell. Calls that it has already taken still wait. It falls behind the log, and both ends still take each other for dead, so shards and keys are rebuilt for nothing after 10 s. |
| Hand the leadership to a node that all can reach | The leader cannot tell a broken link from a dead follower without asking a third node. A second broken link can leave no such node. The two ends still take each other for dead. |
| Relay only Raft's messages | Some twenty other calls go to the leader or to one particular cellmate. Each would need its own way round. |
| Relay every call, below all the services | Chosen. `Peers.Node` hides it, so Raft and the services did not change, and "alive" means the same at every node. |

A detour is used only while the direct connection counts as down, where calls would have failed at once. So it cannot make a busy cell any slower, apart from the pings of a search.
The search starts at the first suspicion, 0.4 s into a silence, and its ping tells the far end to doubt the link too. Without that, the two directions would each wait their second in turn.

The third node names the caller as its certificate did, and the last node runs all its usual checks on that name. A node can thus speak for a cellmate. It already holds the secrets that any cellmate holds.

## Figures

| | Before | After |
| --- | --- | --- |
| Real processes, 40 s: backups made | 187 | 1,466 |
| The slowest | 30.0 s | 1.1 s |
| Simulated time, slowest backup: a leader and a follower, both ways and each way | 30 to 38 s | 1.17 s at most |
| Two followers | 1.0 s | 1.17 s at most |
| A node and one of the twin, in three pairings | not run | 1.17 s at most |

The real runs are one each, on four cores. `TestABrokenLinkStallsBackupsTwoSecondsAtMost` has the simulated ones. Links between the sites needed no change, since a call to a cell already fails over among its nodes.

**A wrong guess.** The first erasure in a test of the cut follower took 3.8 s, and we blamed the detour. With no fault it took 5.0 s: it was the cluster's first five seconds. The test now starts later.
A second reader agrees: a new leader waits out the leases of earlier ones before any erasure ends, and the link is cut only after the pause. With the detour switched off, this test fails at its first backup, and the three cases of a leader and a follower stall for 30 to 37 s.

**Tests that changed.** `TestCleanupEndsThoughAFollowerIsCutFromItsLeader` and `TestANodeThatLosesItsCellMidwayRefusesNothingForIt` cut one link to leave a follower without a leader.
The detour closes that way in, so they now also lose every call between the two above the detour. Their assertions are the same.
Both still reach what they guard. With the limit of `WaitApplied` removed ([P5](bugs/P5-cut-off-nodes-fail-changes.md)) the first hangs, and with the fix of [P13](bugs/P13-cut-off-node-refuses-for-its-cell.md) removed all three cases of the second fail, each in two runs of two.

**Limits.** A node that is cut from all of its cell, and not from its clients, has no detour. It refuses new calls, but one that it had already taken waits for a leader first. The recorded check saw 8.3 s for that.

**A false warning at a node's start.** A test's `status` once called a link broken on a cluster that had just begun. By reading, a cellmate that has just started can answer by a detour before its own link is dialled again, which takes up to a second. The warning now waits until a detour has been needed for three seconds. The false warning did not recur in 180 runs without that change, so no test shows the difference.

## The exact rules

The detour begins after about a second, whether the link is broken in one direction or both. `status` warns of it after three seconds.

A node that finds a cellmate silent or refusing pings it by way of every other cellmate. If one of those pings is answered, the cellmate does not
count as down. All calls between the two, the log's included, then pass through the node that answered first, and are checked as if they had come directly.
No leader changes and no shard moves. The calls that were on the link when it broke fail after a second and are repeated.

A detour has one node in the middle, which carries the traffic of that link on top of its own. It is tried again every 2 s while it is in use.
Links to other cells and to the other site need no detour, since any node of the cell that is called can answer.
