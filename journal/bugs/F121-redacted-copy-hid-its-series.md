# F121: A recovery said that a source had no backup of a path, after its newest was redacted

Fixed.

**Found by** a developer (a model), by reading.

**How it showed.** A job named two paths, and one was redacted from its newest backup only. A step with that path as `saved` exited 4, although earlier backups had it.

**Cause.** The search passed over a whole series once its newest backup lacked the path. A copy keeps its original's series.

**Fix.** A redacted copy speaks only for itself. That costs a call for each such copy that is passed.

**Test.** `TestF121_ARedactedCopyHidesNoEarlierBackupOfAPath`.
