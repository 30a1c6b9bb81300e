# F330a: An edit of a job can expire the last backup that 0.5.0 stored

Open.

**Found by** a developer (a model), while [fixing the same for 0.6.0](../edits-that-expired-backups.md).

**How it shows.** A source has backups that 0.5.0 or an earlier release stored. Its job then gains an exclude or loses a path, before it has run unchanged under a later release. Once their periods have passed, those backups expire, although no later one has the files.

**Cause.** Such a record has no series, so it counts only in its source, where any later backup takes its place as the newest.

**A likely fix.** Give it a series from its manifest, in the pass that gives stored records their jobs. That must not lock further backups of past periods by mistake, and has not been built. Keeping each source's last such record would not do, since that may be another job's.

**Test.** `TestKnownBug_F330a_AnExcludeExpiresTheLastBackupThatHasNoSeries`.
