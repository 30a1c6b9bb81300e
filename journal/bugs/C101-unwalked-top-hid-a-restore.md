# C101: A backup of several paths took an unfinished restore's place

Fixed. A backup records a restore's hidden folder also in a top that it does not walk, and whatever its patterns say.

**Who found it.** A tester of the clients.

**How it showed.** `restore latest /` was interrupted on a machine whose backups are of `/etc` and `/home`. The nightly backup ran. The same restore then took that backup, removed the hidden folder, and exited 0 with nothing back. `--exclude '.*'` did the same.

**Cause.** [C4](C4-unfinished-restore-saved.md)'s refusal goes by what the backup says that it skipped. A top that is only on the way to the named paths is not listed, and an excluded name is not recorded.

**Fix.** Such a top is searched for hidden folders of restores, and those are skipped with a note before any pattern applies. Comparing the backup's date with the hidden folder's was weighed: it would refuse a standby that restores another machine's backups to the same path.

**Test.** `TestABackupOfAnUnfinishedRestoreDoesNotTakeItsPlace`, with the top named, a pattern, and one file. It fails without the fix, and the tester's script passes with it.

**Cost.** One more listing for a backup whose top is not named. A backup by a client up to 0.4.0 records nothing of a top that it did not walk.
