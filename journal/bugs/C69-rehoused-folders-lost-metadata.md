# C69: A folder that returned after a stop had lost its metadata

Fixed. Since 0.6.0 no folder is taken back at a stop, so this code and its test are gone: see [A stopped restore only rolls forward](../restore-rolls-forward.md).

**How it showed.** Found by a tester of the client. A program wrote into a placed folder just as a stopped restore took it back. The folder returned to `DEST` with the write, and the resume exited 0. It and all folders under it were root's, with mode 0700 and no attributes.

**Cause.** The fix of [C41](C41-stopped-restore-lost-writes.md) moves the files into new folders, and counted on the resume to finish those. But a resume touches nothing that is in place.

**Fix.** `makeLike` in `restore/rehouse.go` copies the metadata from the disk, since the backup may be out of reach. If that fails, as on a full disk, a changed folder does not return: it stays in the hidden folder, and the error says so.

**Test.** `TestAFolderThatReturnsWithALateWriteKeepsItsMetadata` (removed).

**Cost.** About ten more system calls for each folder that is taken back.

**Since 0.6.0.** What is marked as removed went with the code that it tested. Since [a stopped restore only rolls forward](../restore-rolls-forward.md), the tests of that rule stand in.
