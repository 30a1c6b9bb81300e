# F244: A mount kept a reinstated backup as erased

Fixed.

**Found by** a tester of the clients (a model), as a lead.

**How it showed.** A backup was erased while a mount had it open, was held back, and was reinstated. The mount listed it, but every look into it failed until a new mount.

**Cause.** A mount keeps one reader for each ID, and a reader that has heard of an erasure fails for good.

**Fix.** When the cluster lists the backup again, the mount takes a new reader, with new inode numbers. Files that were open stay stale.

**Cost.** None.

**Test.** `TestF244_AMountShowsABackupAgainOnceItIsReinstated`.
