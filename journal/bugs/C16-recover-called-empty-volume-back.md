# C16: recover said that an empty volume had come back

Fixed. A source is passed over only if its place has some of the backup's names.

**Who found it.** The review of 0.4.0.

**How it showed.** The database's new volume was mounted between two runs. The second said "restored earlier" of a folder that held only `lost+found`.

**Cause.** The journal was trusted if the folder had any entry, or could not be read.

**Fix.** `restore/present.go` looks for one of the backup's names in each chosen path, and in each empty volume that is mounted under one. If all chosen paths are empty, the source is restored again. If only some lack the names, it fails and nothing changes.

**Test.** `TestARecoveryTouchesOnlyWhatIsNotBack`, and both scripts.

**Cost.** The backup of each source that is passed over is opened, which the audit trail shows as a restore.

**Not taken.** Noting the folder's device and inode. Device numbers change with a restart, and a source that is in use would then be rolled back.

**Attacked.** By reading. It held.
