# P5: Two cut-off nodes failed a quarter of all changes, and one cut link hung cleanup

Fixed. A node that has no leader or no way to the twin turns changes away at once, and every wait for the log ends.

**Who found it.** The review of 0.4.0.

**How it showed.** With two nodes cut from their cell, or from the twin, 7 to 9 of 32 holds exited 5. With only the link between the leader and one follower cut, `gc --wait` never ended.

**Cause.** Such nodes took other nodes' calls and failed them slowly, and a caller gives up after two failures. A node that could not reach the twin logged a final refusal for the whole cell. `WaitApplied` had no limit.

**Fix.** The calls between cells that a change needs are marked `NeedsLeader` or `NeedsTwin`. A node that cannot serve them refuses before its handler runs, which a caller does not count as a failure.
Before it logs a refusal for want of the twin, a node asks whether a cellmate reaches it, and if so ends only its own try. `WaitApplied` fails once nothing has been applied for 4 s without a leader, or for 20 s with one.

**Tests.** `TestTwoNodesThatAreCutOffFailNoChange`, `TestCleanupEndsThoughAFollowerIsCutFromItsLeader`.

**Cost.** Exit 5 for a change may come up to 2 s later, just after the twin has gone silent. `gc --wait` exits 5 while such a link is cut: the follower still cannot catch up until it mends.

**Not enough.** The limit of 20 s alone ended `gc --wait`, but after over 100 s, since the client tries several nodes.

**Attacked.** Eleven kinds of command ran from eight clients under 32 cuts: a leader or two nodes, of either cell at either site, from their cell, the twin, the other cells or everything.
Thirteen more calls between cells that need the log were not marked, so two cut-off nodes held them up or failed them. Nodes of the other site then could not vouch for a recovery credential, took themselves to be out of touch, and
backups stalled for 20 s. They are marked now (`TestNodesThatAreCutOffKeepNobodyFromTheirCell`). See also [P13](P13-cut-off-node-refuses-for-its-cell.md).
