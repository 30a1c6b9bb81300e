# C99: A rollback gave the real thing the mode or kind of a mask

Fixed by [N12](N12-rollback-guessed-at-mounts.md), which records each mount's volume and drops the guesses. The rest of this page describes 0.5.0, and its tests went with that code.

**How it showed.** Found by a tester of the fix of C94. After a backup in a sandbox, a rollback outside it exited 0, and:

- gave `/home` the mask's owner and mode, if it was a volume of its own or the mask held a bind mount, and likewise the folders that led to that mount;
- replaced an empty file by the `/dev/null` that had been bound over it, or gave it the mode of another empty file;
- emptied a named folder that a newly made ext4 had hidden.

**Cause.** The rules of C84 and C94 held only for a plain folder under a wholly empty mask, and for a file with bytes.

**Fix.** The survey notes each mount that held nothing but other mounts and the folders that led to them (`restore/masks.go`). What stands there keeps its metadata, unless it is a mount with the saved inode number.
So does a folder where the backup has a mount without any permission. No mask replaces a file. A named mount is marked as a possible mask if it has only an empty `lost+found`.

**Still open.** A folder takes the owner and mode of a mask that held a file or an empty folder, or whose top has the same inode number as the real volume's, as with one tmpfs over another.

**Why it stays.** Take a sandbox whose `/home` is a tmpfs with one file, and a machine whose real `/home` is that tmpfs. Their backups are the same, and so can be the folders that they are restored to. The second must get its owner and mode back, so no rule at the restore can spare the first.
For the same inode number, a stored device number would tell the two apart only until the next restart, after which a real volume would pass for a mask.

**Tests.** `TestFoldersTakeTheModesOfAMountOnlyIfItHeldSomethingOfItsOwn` (removed), `TestAVolumeTakesTheModeOfAnEmptyMountOnlyIfItIsThatMount`, `TestAnEmptyFileDoesNotTakeTheModeOfAnEmptyFileThatHidIt`, `TestAFolderDoesNotTakeTheModeOfAClosedMask` (removed),
`TestAnEmptyFileIsNotReplacedByAMaskOfAnotherKind` and `TestAnEmptyMountOverANamedFolderOrAFileIsMarked` (removed). `TestKnownBug_C99AFolderTakesTheModeOfAMaskWithAFile` (removed) shows what is open.

**Cost.** Unless `--path` names it, a real volume of mode 000 does not get that mode back, and `--delete` does not empty a new ext4 that was backed up alone. Nor does a real volume that held only other volumes, or nothing, give its owner and mode to a folder or another kind of volume that is not empty.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N12](N12-rollback-guessed-at-mounts.md) cover this now.
