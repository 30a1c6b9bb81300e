# KE3: A second cluster took a shared cell and swept it

Fixed, at any format level.

**Found by** a tester (a model), on real programs. [F268](F268-both-cells-zero-replaced-in-a-crosswise-cut.md) had admitted the takeover, and had not looked for a loss.

**How it showed.** In a crosswise cut each cell 0 replaced the other with `--without-tiebreaker`. The cluster that `status` said must stay saved eight locked backups. The other added three nodes and repeated a hold. The cell that both list went over to it, its cleanup reclaimed about 500 chunks, and none of the eight restored.

**Cause.** Only a cell 0 refused a rival's map. The other cells merged the two, and a merge takes the nodes of the map that has gone further, which any `node add` decides. The rival's new nodes were let in, since their IDs were past all that the cell knew. Cleanup never asked about a second cluster.

**Fix.** The rules are in `settings/sides.go`.

- Every node refuses a second cluster's map, and the records that come with it.
- The one exception is a cell that the cut has divided. A node takes the other side's map from its own cell or twin, if that side prevails: it had the tiebreaker's turn, or else has the oldest node in a cell 0. It then takes that map whole, so no hold or policy passes between the clusters.
- After a replacement of a cell 0, a node that the map has yet to list may only trade maps.
- Each cell asks cell 0 about a second cluster before it sweeps, as an erasure does.

**Options that were dropped.** Both were only reasoned.

| Option | Why not |
| --- | --- |
| No node ever takes a rival's map | The halves of a divided cell would serve different clusters for good, and neither cluster could become healthy. |
| The fixed order alone, whoever sends the map | A cell that had long served one cluster at both sites would go over when the other first appeared. |

**A wrong guess.** A cycle that stands still seemed to cost only space. The tester's script then could save no backup: the second cluster had run two cycles in its half of the shared cell, and claims under that epoch waited for a cycle that the first cluster's cell 0 could now never apply. So a cell that has leapt ends the cycle before without touching a pack (`cleanup.confirmSole`).

**Tests.** `TestKE3_NewNodesOfASecondClusterTakeNoSharedCell` and `TestKE3_NothingIsSweptWhileASecondClusterAnswers` failed before the fix. Three more in `settings/sides_test.go` check the order.

**Cost.** None in a cluster that has never replaced a cell 0. In any other, a sweep needs a cell 0, and after an override it waits up to a second for the replaced nodes.
If two shared cells have each gone wholly to another side, they stay there, and neither cluster is whole. That needs a race between two overrides, or `--accept-loss` as well.
