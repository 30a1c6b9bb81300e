# Proving that a restart was orderly

0.8.0 [removed the proof for ext4](trusting-restarts.md). This page describes it as it was.

0.5.0 read every file after each restart, since a crash can keep a write and lose its times. A laptop that is shut down each evening was read whole each day.

btrfs needs no proof of a clean stop: it [lists the files that were written](snapshots.md). A live backup first has the file system commit, so that the
number it records cannot be used again after a crash. The rest of this page is about ext4.

| Option | Verdict |
| --- | --- |
| A note by a service that stops at shutdown | The power can fail after it. A rescue system writes none. |
| Read the superblock during the backup | It counts the mounts, but the mount itself has erased whether the journal needed replay. |
| Read the superblock at boot, before `fsck` | A rescue system that mounts read-only after a crash replays the journal without counting a mount. The volume then looks clean. |
| Look for a gap in the journal's sequence numbers | By our reading of how they are assigned, an unmount and a replay leave the same gap. Not tried. |
| Read the superblock after the unmount, and note its count of mounts if it is clean | Chosen. Each count from the parent's up to the present one must have a note. A crash leaves none, and nor does another system's mount. |

A clean superblock alone proves too little: see [N34c](bugs/N34c-crash-noted-as-clean.md). So a mount is noted only if this boot saw it running, and its device can now be opened exclusively or is read-only.

The root volume is read-only by the time that it is clean, and there is nowhere else to write. The hook makes it writable for a moment, after all other programs
have ended, and notes that mount too. Other volumes need an earlier hook, since systemd has detached LVM by then.
LVM's own `blk-availability` service may deactivate a volume even before that hook. Ordering the hook before it would make a cycle at boot on machines
with iSCSI, so the hook activates the watched volumes for a moment.

XFS counts no mounts, so nothing shows that it was mounted nowhere else. It is still read whole.

## A wrong guess

The note at first had the superblock's count of written KiB, which the next mount must start from. That catches a disk that went back to the middle of its session.
It was meant to catch `debugfs -w` too, and the test of that failed: a small edit leaves the count as it was (279 before and after). debugfs sets only the time of
the last write, which the next mount overwrites. A raw write sets nothing. So the superblock is now also [compared before the next mount](bugs/N34a-edit-of-an-unmounted-disk.md).

At first the count had to be equal, and on a whole system the volume on LVM was read again after every restart. We blamed `blk-availability`, wrongly: the volume was
there and noted. The `fsck` at boot had added 3 KiB. The count may now be up to 16 KiB higher, and never lower.

## Tests

`TestR28_AVolumeIsReadAgainUnlessEachUnmountWasClean` changes a file's bytes on the raw disk in eleven doubtful histories, and each must be read whole.
`e2e/guest` installs the package in an emulated Debian, and restarts and crashes that.

For a while the volume on LVM was read whole there, probably since `blk-availability` unmounted it before the first hook. With that hook ordered before it, the test passes:
after two orderly restarts, the root volume and the one on LVM each had 1 of 90 files read, and after a crash all 90.
