# C106: A rollback wiped a named folder under a mask whose bind lay deeper

Fixed. A named folder on a mount with no files of its own is marked as a mask, however deep the binds lie, and `--delete` spares what it hid. Since 0.6.0 the rule of [N12](N12-rollback-guessed-at-mounts.md) does this, in place of the code and some of the tests below.

**How it showed.** Found by a tester of the clients. `backup /etc /var` ran with a tmpfs on `/var` and a bind at `/var/lib/app`, the example of systemd's manual. `restore --delete` outside that sandbox removed `/var/mail` and `/var/lib/postgresql`, and exited 0. Naming `/var/lib` did the same.

**Cause.** The rule of C94 marked a named folder only if it was a mount, and each of its names was one too. Here `lib` is a plain folder.

**Fix.** `inHollowMount` in `source/hollow.go` looks at the whole mount. Folders that lead to mounts do not count, nor does anything but a regular file in a tmpfs. `mayBeMasked` in `restore/prune.go` still tells a real volume of volumes from a mask (C97), now at any depth. If it cannot, each path that stays is named, with exit 1: that was exit 0 with a note, which `recover` did not show.

**Limits.** A named mount with a regular file of its own counts as the real thing, as the manual says. So does a plain named folder in a mask that is not in memory: see [C117](C117-mask-with-a-file-of-its-own.md). Backups made before this fix lack the mark.

**Tests.** `TestANamedFolderInAMaskThatLeadsToAMountIsMarked` (removed), and `TestDeleteTellsAVolumeThatLedToVolumesFromAMask` (removed), which needs root. `TestDeleteSparesATopThatAMountHidFromTheBackup` and `TestDeleteWorksInAVolumeThatHeldOnlyVolumes` (removed) now ask for the failure too.

**Cost.** If a real volume was backed up alone while it had no files, `--delete` needs `--path` to delete in it, and exits 1 without. A backup reads a tmpfs that holds a named folder up to its first file, if that folder is its top or it has a mount in it.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N12](N12-rollback-guessed-at-mounts.md) cover this now.
