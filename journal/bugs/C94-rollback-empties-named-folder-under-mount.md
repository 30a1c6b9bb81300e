# C94: A rollback emptied a named folder that a mount had hidden

Fixed. A backup marks an empty mount over a named folder or over a file, and a rollback leaves what it hid. Since 0.6.0 the rule of [N12](N12-rollback-guessed-at-mounts.md) does this, in place of the code and some of the tests below.

**How it showed.** Found by a tester of the fix of C84. `backup /etc /home` ran with an empty mount over `/home`. `restore --delete` outside that sandbox removed all in `home`, and exited 0. An empty mount over one file had the real file blanked.

**Cause.** Only a folder that the walk crossed into was marked as a mount point.

**Fix.** `Node.MayMask` marks these too. `--delete` spares such a folder, even the top. Such a file is not replaced unless `--path` names it.

**Limits.** A named mount that held files of its own is taken for what the user meant (see C106). So is a mounted file that has bytes or several names. Older backups have no marks.

**Tests.** `TestAnEmptyMountOverANamedFolderOrAFileIsMarked` (removed), `TestDeleteSparesATopThatAMountHidFromTheBackup` and `TestAFileThatAMountHidFromTheBackupIsReplacedOnlyByName`.

**Cost.** `--delete` does not empty a volume that was backed up alone while it was empty. A rollback that meets a hidden file exits 1 and deletes nothing. The stand-in change time 2 now occurs on files too.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N12](N12-rollback-guessed-at-mounts.md) cover this now.
