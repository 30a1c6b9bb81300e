# C115: A backup with a higher top took an unfinished restore's place

Fixed. Every folder on the way to a named path is searched for a restore's hidden folder.

**Who found it.** A tester of the fix of [C101](C101-unwalked-top-hid-a-restore.md).

**How it showed.** A restore into `srv` was interrupted, and the next backup also named `etc`. The same restore took that backup, and exited 0 with nothing back.

**Cause.** Only the top was searched, and `srv` now lay below it.

**Fix.** All such folders are.

**Test.** `TestABackupOfAnUnfinishedRestoreDoesNotTakeItsPlace`. It fails without the fix, and the tester's scripts pass with it.

**Cost.** One listing for each folder between the top and the named paths.
