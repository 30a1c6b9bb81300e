# D70: A half-rebuilt twin opens a site on old disks

Open. A twin whose rebuild broke off between the trails and the records opens a site on old data disks that lack a lock, and the backup can then be erased.

**Who found it.** A tester of the fix of [D68](bug-D68-trail-passed-the-marks.md).

**How it shows.** West starts with neither data nor state folders, as a replaced site does, and copies from a current east. Both are killed after west has the trail and before it has the records.
East returns on old data disks that lack one lock, with all its marks. Both sites open by themselves, the backup is listed as unlocked, and `erase` exits 0 within the lock.
It showed at 3 of 3 kills inside that window. After an earlier kill east stays closed, and after a later one the lock is listed.

**Cause.** This is from reading the code. West has no marks and a current twin sends none, so `noteUnbacked` in `rebuild/unbacked.go` notes nothing at west.
East then copies the bare entry from west, and `noteBacked` ends east's note, though west is not even established.

**What was tried.** No fix has been tried yet.

**What is left to try.** Let `noteBacked` take nothing from a twin that is not established. An established twin on whole old images probably has the same gap, which nobody has run.
To close both, always note before copying the trails that they are bare beyond their present length, show that in the outline, and close a site on it only where the marks do.

**Test.** `TestKnownBug_D70_AHalfRebuiltTwinOpensASiteOnOldDisks` in `internal/node/tests/olddisks` shows the listing.
