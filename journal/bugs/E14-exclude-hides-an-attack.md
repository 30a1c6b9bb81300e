# E14: A backup with an exclude hides an attack on what it left out

Open. No fix was tried. Release 0.6.0 has it too.

**Found by** a tester of the fixes (a model).

**How it showed.** A folder had a full job, and a quick one that excluded its archive. After a quick backup, all 500 files of the archive were replaced. The next full backup raised no alarm, and a policy expired the last good one.

**Cause.** A series goes by paths and ignores filters, so the quick backup is the predecessor and the archive counts as added. That backup is complete, so a fix for [E13](E13-incomplete-backup-hides-an-attack.md) that only passes over flawed predecessors would miss this.

**Test.** `TestKnownBug_E14_ABackupWithAnExcludeHidesAnAttackOnWhatItLeftOut` shows the missing alarm.
