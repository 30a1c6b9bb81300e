# F358: Two jobs hand a retired mount back and forth

Fixed in 0.8.0. Nothing was lost: the backups were saved, with exit 7.

**Found by** a tester of the fixes (a model).

**How it shows.** Two jobs with different paths both save a mount, which is retired. One accepts that with `--allow-empty`. If the other then runs without the flag, the first exits 7 again, and so on in turn.

**Cause.** A backup expects its parent's mounts and its own series'. It records each missing one again, and is the other job's next parent.

**Weighed.** A job could drop a mount that its own last backup lacks. But a record does not say whether a mount was seen or only carried, so that would also drop one that the other job saw first, and that has gone since. A fix needs that mark in the record. It was not built.

**Fix.** A backup expects only the mounts of its job's last backup. So each job accepts a retired mount once, in any order.

**What is still carried.** Below level 4 a backup still records the mounts of other paths, since the next backup may learn of its own only from there. At any level it records those under its own paths that it excludes. An edited full job takes its mounts from the newest job that overlaps, which may be a quick one. Without them it would miss a disk that went on the day of the edit. The price is that such an edit may ask for `--allow-empty` again for a mount that was retired earlier.

**Tests.** `TestF358_TwoJobsDoNotHandARetiredMountBackAndForth` and `TestR17_AtLevel4AJobRecordsNoMountsOfOtherPaths`.
