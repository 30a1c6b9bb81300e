# J4: A backup copied other sources through a mount of backups

Fixed. A backup skips such a mount with a note, unless its path was named.

**Found by** a tester (a model), with `backup-copies-other-sources-through-a-mount`.

**How it showed.** An operator had `lockvault mount` running under a folder that the server backed up. The server's own credential then restored another source's file, after that source's backup had been erased.

**Cause.** The walk did not know the product's own file system.

**Fix.** The kernel's table gives its type, `fuse.lockvault`, for bind mounts of it too. The walk leaves it out without touching it. One that was mounted after the backup began is caught when its folder is opened. The path is recorded as left out, so a rollback spares it.

**Cost.** None. For an overlay over a mount, see [F127](F127-backup-read-a-mount-through-an-overlay.md).

**Test.** `TestJ4_ABackupLeavesOutAMountOfBackupsUnlessItIsNamed`.
