# N50: A form that was copied in the same tick makes a neighbour a lookalike

A limit. The neighbour needs a ruling, because the stored trees cannot tell it from a snapshot. It no longer shows together with a surer lookalike, and the commands now say only what is known of it.

**How it showed.** `TestTheSameFormInAnotherPatientsFolderIsNoLookalike` had been made to wait until its two forms had different change times. Without that wait, the other patient's whole folder is a lookalike whenever both forms are written in one tick of the clock.
It showed among the surest ones, so an officer who included a snapshot's `4471` redacted its `4472` too.

**Cause.** Since [N6d](N6-case-closes-over-snapshots.md), only the change time tells a copy of a file from its snapshot.

**How likely.** The tests get equal times by writing the files back to back. A run of the real programs, with 100 copies by Python's `shutil.copy2`, had no lookalike. Recent Linux kernels give finer times to files whose times were read, so older ones should show it more often.

## Why no rule can tell them apart

Take a case on `patients/4471`, and a backup that also has `patients/4472`.

- In one world, 4472 is another patient's folder. A program made both folders and their forms in one tick.
- In the other, 4472 is a snapshot or a second view of 4471, on a share that makes up its own inode numbers.

An entry of a tree has a path, kind, mode, owner, two times, an inode number, a size, content and attributes. In both worlds the two folders' entries agree in all of those but the path and the inode number, and those two can take the same values.
The share is one mount, so the backup's record of mounts is the same too. Every rule therefore gives both worlds one answer, and N6 demands that the second keeps the case open. To store each file's device would not help, since the share has one.

| Option | Verdict |
| --- | --- |
| Another inode of the same device, in a folder beside the case's, is a copy | Built in c9adb02e and 29c35718, and removed. It closes the case in the second world. A tree also keeps the device only for hard links. |
| The same, if one backup holds both folders | The second world has both in one backup. |
| The folders' own times differ, or their other files do | So they do for any snapshot that is older than the folder's last change. |
| Many folders have the file, so it is a blank form | So do many snapshots in one folder (N6a). |
| **Keep asking, show it apart, and say what is known** | Chosen |

## What changed

- Lookalikes with both a fingerprint and the path's end show first and alone. Those with only a fingerprint get a ruling of their own.
- `case show` said that the paths "lie under another root, and end like the case's", and the help spoke of inodes. Neither was true of a neighbour. They and the question before a ruling now name the evidence, and say that the path may be somebody else's.

The two tests that avoid equal change times keep doing so, since they test other things. `TestKnownBug_N50_` shows the limit, and `TestN50_IncludingASnapshotTakesNoNeighbourWithTheSameFormAlong` the order.

**A further find (N50a).** A restore of part of a backup named an open case only for the lookalikes that were being shown. One that waited behind a surer one was restored without that notice.
The search for a restore now counts only lookalikes in what it returns. Test: `TestN50a_ARestoreOfALookalikeThatIsNotShownYetNamesTheCase`.
