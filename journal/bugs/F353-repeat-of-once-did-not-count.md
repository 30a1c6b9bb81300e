# F353: A recovery overlooked names that only a repeat had saved with `--once`

Fixed in 0.8.0, at format level 4. Release 0.7.0 left the case in which both the backup and its repeat had `--keep`.

**Found by** a tester of the fixes (a model).

**How it showed.** Two names were saved without `--once`, and then again with it. `recover` restored one and exited 0.

**Cause.** Such a repeat gives the record an open-ended keep, and does not make it independent. [F342](F342-once-names-recovered-as-one.md) looked only at the latter.

**Fix.** A listing says `independent` for an open-ended keep too. If both the backup and its repeat had `--keep`, the catalog has no sign of the repeat, and the name counts as it was first saved.

**Fix in 0.8.0.** A repeat always logs a `KEEP`. That now sets `once` in the record, even if it extends nothing, and the listing says `independent`. A repeat from before the upgrade has left no sign: repeat it once more.

**Cost.** None: no entry is added.

**Tests.** `TestF353_ANameThatARepeatHasSavedOnceCountsToo` and `TestF353_ARepeatWithAKeepCountsToo`.
