# F330a: An edit of a job can expire the last backup that 0.5.0 stored

Fixed in 0.8.0.

**Found by** a developer (a model), while [fixing the same for 0.6.0](../edits-that-expired-backups.md).

**How it shows.** A source has backups that 0.5.0 or an earlier release stored. Its job then gains an exclude or loses a path, before it has run unchanged under a later release. Once their periods have passed, those backups expire, although no later one has the files.

**Cause.** Such a record has no series, so it counts only in its source, where any later backup takes its place as the newest.

**Fix.** The pass that gives stored records their jobs reads such a record's series and excludes from its manifest, and none expires until then. A source with such records is planned twice: as before, and by the series that were read. The second plan only keeps backups, so no past period gets a new lock.

| Other option | Why not |
| --- | --- |
| Put the series in the record's own field | Later backups would get a predecessor that they were never compared with, and each job's oldest survivor of a past month would be locked. |
| Keep each source's last such record | That may be another job's. |

**Cost.** A backup that names paths which no later one does, such as a WAL file of 0.5.0, stays until it is erased. A manifest that lists no excludes counts as having none.

**Tests.** `TestF330a_ASeriesThatWasReadKeepsBackupsAndLocksNone`, and `TestF330a_ABackupOf050GivesWayOnlyToOneOfTheSameName` on a store that 0.5.0 wrote.
