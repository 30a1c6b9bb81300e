# C103: A mended plan chose another backup

Fixed. The choice is remembered by source and `at` alone.

**Who found it.** A tester of the clients.

**How it showed.** A step failed because its folder held damaged files. Those were backed up, and the operator added `delete: true`. The next run took the new, damaged backup, and exited 0.

**Cause.** The choice was kept under a hash of the whole step.

**Fix.** It is also kept under a hash of the source and its `at`, which serves a step that has no record yet.

**Test.** `TestARecoveryTouchesOnlyWhatIsNotBack`. It fails without the fix, and the tester's script passes with it.

**Cost.** One more line in the journal for each source.
