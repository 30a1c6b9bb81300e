# S43: One host's outage left a cell full for good, with a quarter of its space free

Fixed. A node that is low on space hands shards to cellmates that have far more.

**Who found it.** A tester of the core.

**How it showed.** Two nodes of a cell that was 73% full were down for 30 s. The other six took over their shards and filled up, and the two dropped their copies. Every backup then exited 5. One node down at 85% did the same, and adding fewer than six nodes to a full cell gave no room.

**Cause.** A pack needs six nodes with room, and a shard only ever left a node that was dead or leaving.

**Fix.** A crowded node offers its shards file by file (`repair/relief.go`). A cellmate with over twice the room rebuilds them and logs the same `Relocate` as for a leaving node (`repair/take.go`). The old copies go as orphans do, behind the fence, before the next round.
Offers pass through one node of the cell, so that two moves cannot put a third shard in one rack. `gc --wait` outwaits an offer under way, whose copies may hold chunks that it must remove. [storage.md](../../docs/storage.md#when-disks-fill-unevenly) has the rules.

**Limits.** Backups are refused until the first round has ended, if the cell was full already. Room that could be used only by putting a third shard of a stored pack in one rack stays unused. So does that of more than two nodes that have lost their shards, for a week.

**Tests.** `TestACellTakesBackupsAfterTwoNodesHaveLostTheirShardsToTheOthers`, `TestShardsMoveToAddedNodesThroughPowerCutsAndErasures` and `TestAFullCellMovesShardsToItsEmptyNodesAndComesToRest` fail without the fix. The rest of `repair/relief_test.go` shows what must not move.

**Cost.** Nodes have two new calls and a new field; one of an older release takes no shards. A node that is four fifths full asks its cell for room every five seconds. A move reads four shards and writes one, and each round ends with a compaction of the disk.
