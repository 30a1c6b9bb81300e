# C122: Real folders in a tmpfs were taken for masks, and not rolled back

Fixed by [N12](N12-rollback-guessed-at-mounts.md), which records each mount's volume and drops the guesses. The rest of this page describes 0.5.0, and its tests went with that code.

**How it showed.** Found by a tester of the fix of [C106](C106-rollback-wiped-folder-under-a-deep-mask.md), which caused it. Nothing was lost.

- A user's folders, full of files, lay in a tmpfs with another mount and a top of mode 0711. `restore --delete` deleted nothing. With two named paths it exited 0.
- A real tmpfs held a mount and a link to that. Its rollback deleted nothing, and exited 1.

**Cause.** The backup took a top that it could not list for hollow, and never looked at the named folder. And links counted as nothing at the backup, but as a difference at the restore.

**Fix.** `isMasked` in `source/hollow.go` looks at the named folder too. `mayBeMasked` in `restore/prune.go` compares links and special files by inode number, as it does folders. It is first asked before anything is placed, since a restore replaces every link. `isUnsure` extends the failure of a masked top to each named path.

**Still open.** If such a link was changed or replaced since the backup, as by an earlier rollback, the mount is not recognized: all stays, with exit 1, until `--path` names it. Comparing links after the placing was tried first, and never matches. Passing over links would take more masks for the real thing, and delete what they hid. `TestKnownBug_C122AVolumeOfVolumesWithAReplacedLinkIsNotRolledBack` (removed) shows it.

**Tests.** `TestAFolderWithAFileIsNoMaskThoughItsMountLooksHollow` (removed), `TestDeleteNamesWhatStaysInOneOfSeveralPathsThatWasAMask`, and `TestDeleteKnowsAVolumeOfVolumesByItsLinksToo` (removed), which needs root.

**Cost.** A rollback that spares something in a named mask now exits 1, though the mask was a true one. It was exit 0 with a note. A top that is marked and not recognized costs one more walk of the tree.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N12](N12-rollback-guessed-at-mounts.md) cover this now.
