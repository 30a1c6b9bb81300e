# F242: `--delete` emptied a locked folder in a place that was no copy of the backup

Fixed.

**Found by** a tester (a model), by reading.

**How it showed.** An ordinary user rolled back a folder that shared one file with the backup, and had many more in a folder of mode 000. It passed for a copy, and they were deleted.

**Cause.** The comparison changes nothing, so it cannot open such a folder, and counted it as one file. The rollback unlocks it.

**Fix.** A folder that the rollback would have to unlock in order to look into may hold any number of files, so the place is no known copy.

**Cost.** A true copy with such a folder needs `--yes`. The backup's own folder does not, and root is never affected.

**Test.** `TestF242_ALockedFolderMayHoldAnyNumberOfFiles`.
