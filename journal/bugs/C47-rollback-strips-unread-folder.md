# C47: A rollback reset the metadata of a folder that the backup had not read

Fixed. Such a folder keeps its owner, mode and attributes.

**How it showed.** Found by a tester of the client. After `--delete`, a subvolume that `--one-file-system` had left out, and a folder that the backup could not open, had lost their ACLs, and their group had gained the mask's rights.
A volume that had been missing that night got the owner and mode of its bare mount point.

**Cause.** The backup has an entry for such a folder, without attributes, and the merge applied it like any other.

**Fix.** `sparesFolder` in `restore/reach.go`, for the real run and the dry run. A folder that the record spares keeps its metadata if the backup has nothing in it, or if it is a volume that the record names and the backup did not enter.
A folder with contents is still restored, since a record that was cut short names folders that were read. A backup now marks a folder whose attributes it could not read, and a restore removes none from it.
A skipped volume on the way to a named path is saved with its attributes.

**Tests.** `TestARollbackLeavesTheMetadataOfAFolderThatTheBackupDidNotRead` and `TestARollbackLeavesAFoldersAttributesThatTheBackupCouldNotRead`.

**Cost.** An empty folder under one that a short record names keeps its present metadata. Backups up to 0.3.0 have no record, and are applied as before.
