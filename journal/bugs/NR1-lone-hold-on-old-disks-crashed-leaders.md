# NR1: Old disks with a one-site hold crashed every leader of their cell

Fixed in 0.9.0.

**Found by** a tester who recorded a random load under faults (a model).

**How it showed.** East took a hold alone on a backup with a `--keep`. The hold was released, and the backup erased. East then went back to its disks from the time of the hold, and caught up. From the end of the keep, each leader that it elected died of a nil pointer, so no backup committed. A restart did not help.

**Cause.** Before a tombstone is adopted, the backup's lone holds move into its record. A backup with holds counts as having no row among those that are due, so its removal left the row. The leader then looked up a backup that was not there.

**Fix.** The row goes before the holds change. Whoever reads the rows passes over one whose backup is not there to expire, which mends the stores that have such rows. No command reads them, so that needs no format level.

**Tests.** `TestNR1_OldDisksWithALoneHoldOutliveTheKeepOfAnErasedBackup` and `TestNR1_ARowThatHasOutlivedItsBackupIsNeverDue`.

**Cost.** One more read of each record that is due. A row that 0.8.0 has left stays, at 40 bytes.
