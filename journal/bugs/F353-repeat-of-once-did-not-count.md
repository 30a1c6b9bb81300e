# F353: A recovery overlooked names that only a repeat had saved with `--once`

Partly fixed. It stays open where both the backup and its repeat had `--keep`, which needs a new sign in the catalog. That was not tried.

**Found by** a tester of the fixes (a model).

**How it showed.** Two names were saved without `--once`, and then again with it. `recover` restored one and exited 0.

**Cause.** Such a repeat gives the record an open-ended keep, and does not make it independent. [F342](F342-once-names-recovered-as-one.md) looked only at the latter.

**Fix.** A listing says `independent` for an open-ended keep too. If both the backup and its repeat had `--keep`, the catalog has no sign of the repeat, and the name counts as it was first saved.

**Cost.** None.

**Test.** `TestF353_ANameThatARepeatHasSavedOnceCountsToo`, and `TestKnownBug_F353_ARepeatWithAKeepLeavesNoSign` for the rest.
