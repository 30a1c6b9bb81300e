# S46: An emptied site in a full cluster stalled short of the end of its copy

Fixed. A copy begins only what there is room for, and meanwhile full nodes free what failed tries have left, and move shards across any gap.

**Who found it.** A tester of the fix of [S42](S42-full-site-never-rebuilt.md).

**How it showed.** With disks of 60 MiB, west copied 87 to 98% and stopped with "the cell is full", in about two runs of three. A backup could not be read at west alone.

**Cause.** There were three, found by comparing the bytes on each disk with those that the directory placed there.

- The copy begins once six nodes are alive. One that is still catching up with its cell refuses shards, so the others may be full before it takes any. Only relief can then use its room.
- A copy that fails leaves its other shards behind, and every missing pack was tried again twice a second. So any room was soon gone: one node was full with no shard that had a place.
  Relief then saw no room, and a disk that stays full compacted only every ten minutes.
- Relief wanted a gap of 2 MiB, which on a small disk is more than the copy's share of the headroom.

**Fix.**

- The leader asks the nodes for their room (`Cell.RoomForCopies`), and begins one pack for each 8 MiB that six of them have. With less it copies one pack itself, and sends no shard unless it fits. A round ends at the first pack that does not.
- While its cell is copying, a full node compacts about every 20 seconds, and relief needs no least gap.

Nothing new is deleted: a full node spared no unknown shards before either. Other nodes compact no more often than they did.

**Failed attempts.** Compacting after each refusal, and then also pulling singly after a pause, each left about half of the runs stalled. Neither made relief use the empty node.

**Limits.** Packs that a backup or a restore needs ahead of the copy are still fetched without asking. A site whose disks are too small needs more disks.

**Tests.** `TestAnEmptiedSiteOfAFullClusterFinishesItsCopy`, with the workload and the minute of the test that showed the bug, `TestACopyThatFilledSixNodesGoesOnOnceTheOthersStart` and `TestACopyGetsBackTheRoomThatItsFailedTriesTook`. These fail in some runs without the fix.
`TestACopyThatDoesNotFitLeavesNoShard`, `TestAFullNodeSoonFreesWhatFailedCopiesHaveLeft` and `TestACellThatIsCopyingMovesShardsAcrossAnyGap` cover one part each.

**Cost.** A new call between nodes, `shard.room`. Fewer packs are copied at once in the last 4 GiB of each disk, and one at a time in the last 16 MiB. Small packs wait behind a large one that does not fit.
