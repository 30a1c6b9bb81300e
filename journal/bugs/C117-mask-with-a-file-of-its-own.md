# C117: A rollback removes what a named mask with a file of its own hid

Fixed by [N12](N12-rollback-guessed-at-mounts.md), which records each mount's volume and drops the guesses. The rest of this page describes 0.5.0, and its tests went with that code.

**Who found it.** A developer who tried a limit that [C106](C106-rollback-wiped-folder-under-a-deep-mask.md) states.

**How it shows.** `backup /etc /var` runs in a sandbox with a tmpfs on `/var`, in which there is a regular file. The backup does not mark `var` as a mask. So `restore --delete` outside the sandbox removes the real files there, though they existed at the backup. The same goes for a plain named folder in a mask that is not in memory.

**Cause.** The backup cannot see under a mount. One with files is what it also sees of a volume that the user meant, and the restore sees what it would after that volume's files had moved to a plain folder and gained others. There they must go.

**Tried.** Two rules were built, and run against the tests of mounts.

- Mark every named mount. This marks real volumes too. A marked top with files of its own is always spared, so no volume could be rolled back without `--path`, and each such rollback would exit 1.
- Mark every named tmpfs. This does the same to real ones, and leaves the bug for a mask on a disk.

Each fails `TestAnEmptyMountOverANamedFolderOrAFileIsMarked` (removed) and `TestANamedFolderInAMaskThatLeadsToAMountIsMarked` (removed), which require that a mount with files is not marked.

**Left to try.** Record which file system a named mount was, and have `--delete` ask for `--path` wherever the destination is another. That needs a new field, and would also stop a rollback on a replaced disk.

**Test.** `TestKnownBug_C117_ANamedMaskWithAFileOfItsOwnIsNotMarked` (removed).

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N12](N12-rollback-guessed-at-mounts.md) cover this now.
