# C99: A rollback gave the real thing the mode or kind of a mask

Partly fixed. The cases that were found are fixed, but what a mask hid can still take its owner and a mode other than 000.

**How it showed.** Found by a tester of the fix of C94. After a backup in a sandbox, a rollback outside it exited 0, and:

- set `/home` to the mask's mode 000, if it was a volume of its own or the mask held a bind mount;
- replaced an empty file by the `/dev/null` that had been bound over it;
- emptied a named folder that a newly made ext4 had hidden.

**Cause.** The rules of C84 and C94 held only for a plain folder under a wholly empty mask, and for a file with bytes.

**Fix.** A folder keeps its metadata if the backup has a mount without any permission there. No mask replaces a file of another kind. A named mount with only an empty `lost+found` is marked as a possible mask.

**Still open.** A folder takes the owner and mode of any other mask, if it is a volume itself or the mask held something. An empty file takes those of an empty file that hid it.

**Tried.** Only the rule for mode 000. Sparing every folder that was a mount was rejected unbuilt: real volumes would no longer get their owner and mode back.

**Left to try.** Compare the mount's identity in the manifest with that of the mount at the destination, and mark a mount of nothing but mounts apart from others.

**Tests.** `TestAFolderDoesNotTakeTheModeOfAClosedMask`, `TestAnEmptyFileIsNotReplacedByAMaskOfAnotherKind` and `TestAnEmptyMountOverANamedFolderOrAFileIsMarked`. `TestKnownBug_C99AFolderTakesTheModeOfAnOpenMask` shows what is open.

**Cost.** Unless `--path` names it, a real volume of mode 000 does not get that mode back, and `--delete` does not empty a new ext4 that was backed up alone.
