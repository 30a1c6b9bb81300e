# E15: Another job's --allow-empty accepts a missing mount

Open. No fix was tried. Release 0.6.0 has it too.

**Found by** a tester of the fixes (a model).

**How it showed.** A backup was incomplete because a named folder was not mounted. Another job then saved other paths with `--allow-empty`. After that the first job saved the folder empty, as complete, and a policy expired the only backup with its files.

**Cause, by reading.** With `--allow-empty` the client forgets all of the parent's missing mounts, even those outside the backup's paths. The gateway's check for emptied folders looks only in the incomplete predecessor, where the folder was empty already.

**Test.** `TestKnownBug_E15_AnotherJobsAllowEmptyAcceptsAMissingMount` shows the client's part. It needs a mount namespace.
