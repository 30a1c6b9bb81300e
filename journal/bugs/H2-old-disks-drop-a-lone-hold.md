# H2: Old disks dropped a hold that one site had taken, and the backup expired

Fixed. It needs format level 3.

**Found by** a tester of parking and outages (a model).

**How it showed.** East held a source in a cut, and was then started on older data folders with the link up. The hold was gone, `status` was healthy, and the backup expired.

**Cause.** The marks showed that the cell had lost something that it took alone, but the twin could not give it back. The cell wrote `lost-parked` in the trail and went on.

**Fix.** Each node keeps a copy of every lone hold beside its mark, and the hold is acknowledged only once as many have synced it as must raise their marks.
A cell that starts asks its nodes for those copies, and logs any of which it has no trace, before it serves (`rebuild/kept_holds.go`). A node that was down offers its own later.
A released hold does not come back, since the backup's record, or the map, names it.

**The option that was dropped.** The first plan was a second stamp in the marks, whose loss would stop all removals in the cell until an officer had settled it. That needs a new command and a new unhealthy state,
and leaves the officer to guess which hold was lost. The copies outlast the same faults as a stamp would, since they lie in the same folder, and they need nobody.
That holds only if enough nodes are asked, so removals do stop until they have answered: see [F182](F182-lost-hold-on-silent-nodes.md).

**Cost.** One more synced file for each lone hold. With full state folders such a hold exits 6. Images of whole machines still lose it, as they lose the marks.

**Tests.** `TestH2_AHoldThatOneSiteTookOutlastsOldDisks` and `TestH2_AHoldThatOneSiteTookOutlastsAcceptOld`.

**A bug of the fix.** A tester of the fix (a model) released a hold from a parked backup, and empty data folders brought it back from the nodes' copies. The backup's record now names that release: `TestH2_AHoldThatWasReleasedFromAParkedBackupDoesNotComeBack`.
