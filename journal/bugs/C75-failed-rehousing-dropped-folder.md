# C75: A stopped restore dropped a folder that it could not rehouse

Fixed. Since 0.6.0 no folder is taken back at a stop, so this code and its test are gone: see [A stopped restore only rolls forward](../restore-rolls-forward.md).

**How it showed.** Found by reading. A stopped restore moves the files of a folder that it takes back into new folders ([C41](C41-stopped-restore-lost-writes.md)). If that failed, as on a full disk, it removed the folder, with whatever a program had written since the last look.

**Cause.** The failure was taken to cost only another fetch.

**Fix.** `restore/rehouse.go` puts back what it has moved, and the folder returns as a changed one does. If it cannot be put together, both parts stay in the hidden folder, and the error says so.

**Test.** `TestAFolderThatCannotBeRehousedReturnsWithItsLateWrites` (removed).

**Cost.** Such a folder stays in `DEST` even if nobody wrote to it, and a later erasure does not reach it.

**Since 0.6.0.** What is marked as removed went with the code that it tested. Since [a stopped restore only rolls forward](../restore-rolls-forward.md), the tests of that rule stand in.
