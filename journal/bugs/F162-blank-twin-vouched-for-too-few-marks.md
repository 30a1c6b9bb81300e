# F162: A blank twin vouched for a cell with too few marks

Fixed. It needs format level 3.

**Found by** a tester of the fixes for sites and disks (a model).

**How it showed.** Five of twelve nodes missed a lock, and started on old disks beside a twin whose machines were all new. The cell served, and the locked backup was erased. The seven silent nodes had the lock and their marks.

**Cause.** V4's fix had one answer for two things: that the marks cover all that was acknowledged, and that no node is left to ask. The twin gave it for the second reason, and the cell took it for the first.

**Fix.** They are told apart (`rebuild/witnesses.go`). Two cells that start together go on if either's marks cover all, or if neither has a node left to ask.

**Cost.** Such a pair waits for more nodes, or for `site accept-old`.

**Test.** `TestR16_ABlankTwinDoesNotVouchForNodesThatMissedALock`.
