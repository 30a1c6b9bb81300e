# C84: A rollback emptied a folder that a mount had hidden from the backup

Fixed. `--delete` spares a folder that was a mount point at the backup, as it does one that is now. Since 0.6.0 the rule of [N12](N12-rollback-guessed-at-mounts.md) does this, in place of the code and some of the tests below.

**How it showed.** Found by a tester of the client. A backup ran in a sandbox with an empty mount over `home`, as systemd's `ProtectHome` makes. `restore --delete` outside it removed all in `home`, gave it the mode 0, and exited 0.

**Cause.** The pruner asked only what is mounted now, though the tree marks the mount points.

**Fix.** It asks both. Such a folder also keeps its own owner and mode if the mount was empty.

**Limits.** Backups by releases up to 0.4.0 mark no mount points.

**Test.** `TestDeleteSparesAFolderThatAMountHidFromTheBackup`.

**Cost.** In a copy that has a former mount as a plain folder, `--delete` reaches that only with `--path`.
