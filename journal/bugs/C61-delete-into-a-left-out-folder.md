# C61: `--delete` into a folder that the backup had left out wiped it

Fixed. Such a destination is refused, unless it looks like a copy of the top.

**How it showed.** Found by a tester of the client, by reading. With a backup of `/srv` that excluded `db`, `restore ID /srv/db --delete` put all of `/srv` there and removed the database, which no backup had.

**Cause.** A destination under the top was refused only if the backup held something in it.

**Fix.** `wasLeftOut` in `restore/fit.go` asks the backup's record too. A folder passes if the top has at least half of its names, as an excluded disk to which the machine is cloned does.

**Test.** `TestAFolderThatTheBackupLeftOutIsNotRolledBackToItsTop`.

**Cost.** Such a disk must be emptied before its first clone. Backups up to 0.3.0 have no record to ask.
