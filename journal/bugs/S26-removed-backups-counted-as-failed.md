# S26: A quota counted backups that had been erased or had expired as failed ones

Fixed. An upload that became a backup is not waste, whatever has become of the backup since.

**Who found it.** A tester of the data path.

**How it showed.** After about 20 backups that each exited 0 and were then removed, an empty source was refused for an hour, for "backups that failed".

**Cause.** A gateway forgave what an upload had sent only if it still found the backup when it next counted.

**Fix.** It also forgives an ID that the catalog knows as a removed backup.

**Test.** `TestBackupsThatWereRemovedDidNotFail` fails without the fix.

**Cost.** The hourly limit no longer slows a source whose backups expire at once. What they leave is freed by the next cleanup.
