# TS6: A hold or a lock on a damaged backup missed its only whole copy

Fixed before any release had it. AR7's fix had caused it.

**Found by** a tester who attacked that fix (a model).

**How it showed.** After an import had added a copy beside a damaged backup, `hold` and `lock` of the old ID exited 0. The copy then expired by its keep.

**Cause.** The copy takes over locks and holds once, as it is imported.

**Fix.** Such a lock or hold is refused, with the copy's ID. So is a hold that one site takes alone, which the first fix had missed.

**Tests.** `TestAR7_AnImportAddsACopyBesideADamagedBackup` and `TestTS6_OneSiteAloneRefusesAHoldThatWouldMissTheCopy`.
