# F141: A job that had never ended was hidden by the machine's other backups

Fixed.

**Found by** a tester of the fix of [I12](I12-silent-jobs-and-a-moving-latest.md) (a model), by reading.

**How it showed.** A job never got its turn, or never finished its first run. The timer's backups kept the report content for good.

**Cause.** The report measured a job's silence from its last end, and passed over one that had none.

**Fix.** Nodes note when they first gave a machine a job, and the report measures from there until a run ends. That works with agents of 0.6.0 too.

**Cost.** One field, at level 3. A first backup that takes over two days makes its source incomplete until it ends.

**Tests.** `TestF141_AJobThatHasNeverEndedKeepsTheDateOnWhichItWasGiven` and `TestF141_ATimersBackupDoesNotHideAJobThatHasNeverEnded`.

In 0.8.0 the report [judges each job by its backups](../judging-the-night.md). The test with a timer became a row of `TestEachJobIsJudgedByWhatWasSavedInTheWindow`.
