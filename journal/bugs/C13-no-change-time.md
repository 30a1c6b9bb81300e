# C13: On a volume with no change time, an edit that kept its time was never saved

Fixed. Such files are read in every backup.

**Who found it.** The review of 0.4.0.

**How it showed.** On exFAT, a container was edited and its modification time put back, as encryption tools do. The next backup exited 0 with the old bytes.

**Cause.** The volume shows another time in place of the change time, so two of the four stamps were one.

**Fix.** The rule of [C2](C2-long-write-stays-stale.md): stamps are saved only where they prove something. A change time counts on the file systems that are known to keep one. It never does on FAT and exFAT. On any other, such as
FUSE, it counts only where it is later than the modification time. Windows lists none, and nor does a Go program's `FS` that leaves `ChangeTime` unset.

**Test.** `TestR17_StampsProveNothingWithoutAChangeTimeOrSoonAfterARemoteWrite`, which fails without the fix. The code for macOS and Windows is compiled, and has not run.

**Cost.** Every file on such a volume, and on Windows, is read in each backup. Unchanged chunks are not sent again. NTFS keeps a change time, which only an open handle shows; reading it was left, as it could not be tested.

**Attacked.** `--ignore-inode` brought the bug back, since it also trusted size and time on these volumes. It now ignores only the inode, so it saves no reading there. The test's case for it demands that. With the flag, a file that was moved onto a name behind the walk was missed too, and is now named: `TestR17_AFileMovedOntoANameBehindTheWalkIsNamed`.

**A further cost.** A user had asked for a way not to read an exFAT disk again after each mount, and `--ignore-inode` was that way. There is none now: it could only go by size and modification time, which is this bug.
