# C123: The way to a named mount took the owner and mode of a mask

Fixed by [N12](N12-rollback-guessed-at-mounts.md), which records each mount's volume and drops the guesses. The rest of this page describes 0.5.0, and its tests went with that code.

**How it showed.** Found by a tester of the fix of [C99](C99-real-folder-took-a-masks-mode.md). A sandbox laid a tmpfs over `home`, and bound `home/u/proj` into it. After `backup home/u/proj etc`, `restore --overwrite` outside exited 0, and left `home` with the mode 1777 for 711, and `home/u` as root's with 755 for its user's with 700. No file was lost.
A backup of the top and `home/u/proj` does the same. So did, once each, one of `home/u` and `etc`, and one that excluded `proj`. The fix of C99 did not cause it.

**Cause.** `maskFinder` in `restore/masks.go` knows a mount only by its mark in the tree. A named mount with files has none, and nor has a mask that only leads to a named path.

**Tried.** The backup marked a hollow mount on the way to a named path, and `maskFinder` took the named mounts from the manifest. Owners and modes then stayed in the first two cases.
But the same mark stops `--delete`: it no longer removed a new file in `proj`, which was named and saved whole, and exited 0. So the change was dropped.
Its second half alone cannot help the first case, where nothing in the backup says that `home` was a mount.

**Left to try.** A new [stand-in](../../docs/formats/tree.md#stand-ins-for-the-change-time) for a mask that is only on the way, which `maskFinder` reads and `--delete` does not, with that second half. It changes the format, and does not help backups that exist.

**Test.** `TestKnownBug_C123_TheWayToANamedMountTakesTheModesOfItsMask` (removed) shows the second case.

**Workaround.** Back up outside the sandbox, or name the mask itself and nothing in it.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N12](N12-rollback-guessed-at-mounts.md) cover this now.
