# F203: A share that came back after ten nights raised a false alarm

Fixed. It needs level 3. It came with E13's fix, so no release had it.

**Found by** a tester of the fixes to policies (a model).

**How it showed.** A share was missing for ten backups, and changed as usual meanwhile. The backup that had it again was marked as unusual.

**Cause.** Eleven nights' change was held against one night's habit.

**Fix.** Each record counts the backups of its job. An alarm also needs more than the habit times the number of backups since the files were last seen, or else over two thirds. Where only that stops an alarm, the earlier backups stay for 30 days all the same.

**Weighed.** Counting the records in between misses those that have expired. Dividing the time by the last interval goes wrong when somebody mounts the share and backs up by hand.

**Cost.** A few bytes in each record. An attack on a returning share that stays within that sum raises no alarm.

**Tests.** `TestR30_OrdinaryChangeAddsUpWhileAShareIsAway`.
