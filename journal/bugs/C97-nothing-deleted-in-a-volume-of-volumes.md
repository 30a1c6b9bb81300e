# C97: A rollback deleted nothing in a volume that held only volumes

Fixed. `--delete` works in such a volume while it is still mounted with those volumes, and wherever `--path` names it. Since 0.6.0 the rule of [N12](N12-rollback-guessed-at-mounts.md) does this, in place of the code and some of the tests below.

**How it showed.** Found by a tester of the fix of C94, which caused it. `/tank` held only mounts at its backup. `restore --delete` left all that was new in it and exited 0, even with `--path /tank`.

**Cause.** The backup marks such a top as a possible mask, and the restore spared every marked top.

**Fix.** `mayBeMasked` in `restore/prune.go` takes the top for the real thing if it is a mount with the saved inode number, and all that the backup has in it are mounts now. `wasCovered` lets `--path` choose the top.

**Limits.** If one of those volumes is gone, the top is spared, with exit 1 since C106. A mask is taken for the real volume if both have the same inode number and mounts at the same names.

**Tests.** `TestDeleteWorksInAVolumeThatHeldOnlyVolumes` (removed), which needs root, and `TestDeleteWorksInAHiddenTopThatIsChosenByName`.

**Cost.** None.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N12](N12-rollback-guessed-at-mounts.md) cover this now.
