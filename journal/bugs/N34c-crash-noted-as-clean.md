# N34c: A mount that ended in a crash was noted as clean

0.8.0 [removed these notes](../trusting-restarts.md), and their tests.

Fixed before any release. A mount is noted only if the same boot saw it running, on the volume that is backed up.

**How it showed.** The emulated machine crashed during a `--snapshot` backup on LVM, restarted twice, and then read 0 of its 90 files.

**Cause.** The snapshot that the crash had left showed the crashed mount's count with a clean superblock, since it was taken frozen. The next shutdown noted that.
A replay of the journal without a mount had the same effect, and so had another system's mount.

**Fix.** A third hook marks the running mounts early in the shutdown, with the boot's ID. Snapshots are told from their origin by their LVM name.

**Cost.** A shutdown runs one more hook.

**Tests.** `TestR28_ThePackageProvesRestartsAndLVMSnapshotsAreRemoved`, and two more histories in `TestR28_AVolumeIsReadAgainUnlessEachUnmountWasClean`.

**Limit.** A disk that is lost and replayed between the mark and the note of one boot would still pass. In a shutdown those are seconds apart.
