# E14: A backup with an exclude hid an attack on what it left out

Fixed. It needs level 3.

**Found by** a tester of the fixes (a model).

**How it showed.** A folder had a full job, and a quick one that excluded its archive. After a quick backup, all 500 files of the archive were replaced. The next full backup raised no alarm, and a policy expired the last good one.

**Cause.** A series goes by paths, so the quick backup was the predecessor and the archive counted as added. A full backup that had shrunk was likewise held against the quick one alone.

**Fix.** That of [E13](E13-incomplete-backup-hides-an-attack.md), for both marks. See [the design](../what-a-backup-leaves-out.md).

**Cost.** As there.

**Tests.** `TestR30_ABackupWithAnExcludeHidesNoAttackOnWhatItLeftOut` and `TestR30_AFullBackupThatTheOtherSiteParkedIsFoundBehindAQuickOne`.
