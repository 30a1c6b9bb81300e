# F1: `restore latest DEST --delete` replaced a folder by another job's

Fixed. Testers got past the first fix in the ways of [F1a](F1a-rollback-wipes-a-folder-beside-the-named-paths.md) and [F2a](F2a-three-ways-past-the-rollback-guards.md).

**Found by** a tester of the clients (a model).

**How it showed.** One source saved a share and two other folders. The manual's rollback of the share took the newest backup, which was of another folder, deleted all of the share's files and exited 0. It did so on the first night of three jobs, after two backups on the side, if the share's job had two paths, and with an `--at` before the share's first backup. In the same way, `restore latest DEVICE --overwrite` wrote a dump over the start of a disk.

**Cause.** `CheckRollback` allowed whatever it could not prove wrong. Unless another series had been seen twice, it compared `DEST` with the top of one earlier backup.

**Fix.** The doubt now counts against the restore (`client/rollback.go`). A backup that was chosen by date may overwrite its own place. It may overwrite a disk, or another folder with files, only if the source has no recent backup with another top. Later and parked backups count, and so do those of 0.5.0, which have no series. Older ones count where their paths overlap `DEST`. A folder is the backup's own place only if it holds all of the named paths; one used to be enough.

**Rejected.** The tester proposed comparing `DEST` with the paths of every series. That misses the same mistake on a rescue system, where the share is `/mnt/root/srv/share`, and any disk. Counting backups of any age against any place would let one locked backup on the side break a recovery plan for seven years.

**What the first fix broke.** Its refusal came before the one that names an unfinished restore, which an existing test caught. It would also have refused to resume a restore that had placed some files. The check now looks for the hidden folder.

**Cost.** For 65 days after a source has changed its top, `latest` needs an ID to overwrite a copy elsewhere. The check lists all of the source's backups, and reads the details of 1,000 series at most.

**Test.** `TestF1_LatestOverwritesNoPlaceThatMayBeAnotherJobs`. Seven of its cases failed before; the others must stay allowed.
