# C31: A rollback deleted what had lain behind a link

Fixed. A link that is saved as a folder is recorded as left out, and in older backups such a folder is doubted.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `backup srv srv/data/db`, where `data` was a link, saved `data` as a folder that held only `db`, with no note. The link was later replaced by the folder that it led to. `--delete` then removed all else in it, which no backup had, with exit 0.

**Cause.** Whatever stood on the way to a named path gave way to that path's folder in silence, even an error of its `lstat`. The record then spoke for all of the folder.

**Fix.** Such a link gets a note and is in `left_out`; such an error gives exit 7. For a backup of 0.4.0, `--delete` spares and names what is new in a folder that holds only the way to named paths.

**Tests.** `TestALinkOnTheWayToANamedPathIsRecordedAsLeftOut` and `TestDeleteDoubtsAFolderThatAnOlderBackupMayHaveMadeOfALink`.

**Cost.** By an older backup, a real folder that held only a named path is not pruned, with exit 1.

**Not taken.** Saving the link, and the named path under its real name. That can move the backup's top, and with it the meaning of every `DEST`.

**Attacked.** The test for older backups fails once the doubt is taken out.
