# F192: A lone hold that had been released held a lawful erasure back

Fixed. It needs format level 3.

**Found by** a tester of old disks and parted histories (a model), with a script.

**How it showed.** East held a backup in a cut. The hold was later released, and the backup erased. East then started on data folders from the cut, held the erasure back and never got healthy. `reinstate` served the erased bytes.

**Cause.** The last guard passed over the released holds in a backup's record, and counted every lone one.

**Fix.** Before a site adopts its twin's tombstone, it moves the backup's lone holds into its record (`catalog/guard_alone.go`). The tombstone of a parked backup now names its released holds too.

**Cost.** None.

**Tests.** `TestF192_OldDisksWithAReleasedLoneHoldTakeUpTheErasure`.
