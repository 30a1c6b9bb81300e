# F100: A policy kept a quick backup in place of the full one

Fixed. It needs level 3.

**Found by** a tester of the fixes (a model), by reading.

**How it showed.** A folder had a full job, and one with an exclude that was over half its size. A policy kept and locked whichever came first in each period, and the newest. So it could expire every backup that had the excluded files.

**Cause.** Any backup of a series could stand in for any other.

**Fix.** A record has a tag for each pattern and switch. No backup gives way to one with a tag that it lacks. See [the design](../what-a-backup-leaves-out.md).

**Cost.** Up to 140 bytes in a record. The last backup before each added pattern stays until it is erased, so patterns that differ every night keep every backup.

**Tests.** `TestR17_AQuickJobNeitherDisplacesTheFullOneNorHidesThatItShrank` and `TestR17_NoBackupGivesWayToOneThatLeavesOutMore`.
