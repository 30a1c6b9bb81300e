# C87: Backups of block snapshots kept one night's half-written file

Fixed. Each snapshot that is mounted is read in full.

**How it showed.** Found by a tester of the client. Each night a snapshot of a live disk was attached under one device name. One had a file's new times but not yet its pages, and every later backup inherited those bytes.

**Cause.** All of the snapshots counted as one volume.

**Fix.** That of [C76](C76-crash-loses-a-writes-times.md): each loading of a volume is a new one.

**Test.** `TestR17_AWriteWhoseTimesACrashHasLostIsSaved`. Outside the tests: unfrozen snapshots of ext4 and XFS.

**Cost.** See C76.
