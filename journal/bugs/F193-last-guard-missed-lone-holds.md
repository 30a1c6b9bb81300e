# F193: The last guard lost a lone hold, or the parked backup under it

Fixed. It needs format level 3.

**Found by** a tester of old disks and parted histories (a model), with two scripts.

**How it showed.** West held a backup alone. Both sites then ran on images from before that and erased it, and west got its own disks back. A saved backup was held back, but came back without its hold. A parked one was destroyed.

**Cause.** The twin, which had only a tombstone, told west that the hold had ended. And the guard ran only for a backup that was committed.

**Fix.** Before a site adopts its twin's tombstone, it moves the backup's lone holds into its record (`catalog/guard_alone.go`). A parked backup under a hold is filed as a backup first, with the keep and lock that it had asked for, and is then held back like any other.

**Cost.** Such a backup's keep and lock count from its date, since it has no commit in this history.

**Tests.** `TestF193_ABackupThatAnotherHistoryErasedComesBackWithItsLoneHold`.

**A bug of the fix.** A tester of the fix (a model) released a hold from a parked backup below level 3, and erased it. After the upgrade, old disks held that erasure back, since no such tombstone names the release.
A lone hold from below level 3 on a parked backup therefore holds nothing back, as before. The test of [F192](F192-released-lone-hold-kept-an-erased-backup.md) has that case.
