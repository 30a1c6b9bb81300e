# F344: A repeated recovery took a newer backup once its own was redacted

Fixed.

**Found by** a tester of the clients (a model), who saw it once. A developer (a model) reproduced it.

**How it showed.** A recovery chose a backup and failed. The source made a spoilt backup, and the chosen one was redacted. The next try exited 4, and the one after it restored the spoilt backup with exit 0.

**Cause.** A choice whose backup had gone was made afresh, up to the present.

**Fix.** The journal keeps the date of the newest backup that the first try could take, and a later choice stops there. A redacted copy has its original's date, so it is taken. With none left, the source fails, and the message says to give a later `at`.

**Cost.** One more line in the journal for each source. The journal of an earlier release has no such date, and gives the old result.

**Test.** `TestF344_ARepeatTakesNoNewerBackupWhenItsOwnHasGone`.
