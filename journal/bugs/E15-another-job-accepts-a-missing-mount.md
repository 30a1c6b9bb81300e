# E15: Another job's --allow-empty accepted a missing mount

Fixed. It needs a new client.

**Found by** a tester of the fixes (a model).

**How it showed.** A backup was incomplete because a named folder was not mounted. Another job then saved other paths with `--allow-empty`. After that the first job saved the folder empty, as complete, and a policy expired the only backup with its files.

**Cause.** With `--allow-empty` the client forgot all of the parent's mounts. A job that excluded a mount, or had `--one-file-system`, forgot it even without the flag. The gateway looked for an emptied folder only in the incomplete predecessor.

**Fix.** The flag accepts only the mounts that this backup would have named as missing. All others are handed on. The gateway looks for an emptied folder in the last backup that could have held it.

**Cost.** A mount that went for good while it was excluded gives exit 7 once the pattern is dropped, until it is accepted.

**Tests.** `TestR17_AnotherJobAcceptsNoMissingMountThatItDoesNotSave` and `TestR17_AJobThatLeavesAMountOutDoesNotForgetIt`. They need a mount namespace.
