# C4: A backup saved an unfinished restore, and became the latest

Fixed. Backups skip a restore's hidden folders, and a restore refuses a backup that was made of its own unfinished work.

**Who found it.** The review of 0.4.0.

**How it showed.** A restore of `latest` to a new disk was interrupted. The nightly backup saved the folder, which held only the hidden one. The same restore command then chose that backup, exited 0, and brought back nothing.

**Cause.** The walk knew nothing of a restore's folders. That also put one backup's plain data into another, under a path that no erasure case names.

**Fix.** Names that start as a staging's, or as those of entries that wait beside their place, are skipped with a note. A named folder that holds nothing else counts as empty, and so is refused.
That is not enough where the folder is only part of the backup, as `/home` is of `/`. So a restore also refuses a backup that skipped, or holds, a staging that is still in its destination,
and names the backup that was being restored.

**Weighed.** To refuse every backup that meets a staging would let any user stop a machine's backups with one folder.

**Tests.** `TestR17_AnUnfinishedRestoreIsNotSaved` and `TestABackupOfAnUnfinishedRestoreDoesNotTakeItsPlace` (`e2e/backups`). Both fail without the fix.

**Cost.** A user's own file with such a name is skipped, and named, unless it is itself a PATH.

**Attacked.** By reading, with the staging at the top, below it and in a backup of 0.4.0. It held.
