# N34a: An edit of an unmounted disk waited for its turn

[I8](I8-unchanged-without-proof.md) has the present state. What follows is as of 0.6.0.

Found before any release. It is fixed for edits that show in the superblock, or in a file's stamps, attributes or list of blocks.
That leaves a write to a file's data alone, which provably has no fix, and has a bound of 30 nights.

**How it showed.** After a [proved restart](../restarts.md), a backup kept the old bytes of a file that had been changed while the volume was unmounted.

**What the tools leave.** Each ran on a copy of one volume, with e2fsprogs 1.47.0, and the copies were compared byte for byte.

| Tool | What differs | Now found by |
| --- | --- | --- |
| `e2fsck -f` | The superblock's time of the last check | That time, as before |
| `debugfs` `mkdir`, `rm` and `punch`; `tune2fs -L` | The superblock's time of the last write, and its free counts or label | The superblock before the next mount |
| `debugfs` `ea_set` | The file's inode, but not its times | Comparing the attributes |
| `debugfs` `set_inode_field` and `copy_inode` | The file's inode | Its stamps, or else the checksum of its list of blocks |
| `debugfs` `zap_block`, which does what `dd` does | One block of the file, and nothing else | Only reading it |

**Fix.** The next mount, or the `fsck` before it, overwrites the time of the last write. So a udev rule copies the superblock as the device appears, in the initramfs too.
That copy must be the superblock that the shutdown noted. With no copy, the volume is read whole. Each shutdown keeps its boot's verdict, so an edit before an earlier boot counts too.
The root volume's last superblock is written after its note, so there only the time is compared.

Once the device has appeared, `fsck` may write its time and a few KiB. An edit on the running machine, before the mount, that changes only those fields looks the same, and passes.

**An edited list of blocks** was at first left as a limit, although the proof below does not cover it. Now each backup of a watched ext4 volume keeps a checksum of each file's
extents, as `FIEMAP` gives them, and across a restart a file is unchanged only if it has the same one. A file that is not read keeps its checksum, so an ordinary night makes no further call for it.

| Where the checksums could be kept | Verdict |
| --- | --- |
| In the tree | It is a change of format, and a defragmentation would change the tree. |
| In one table for the volume | The first source to read the edited file would update the table, and hide the edit from a second source, or from its own next try. |
| In the client's cache, under the backup that they belong to | Chosen. They take 8 bytes a file, and backups share unchanged pages. If they are lost, the next restart reads every file. |

**Why the rest has no fix.** Take two histories that are alike, but that in one of them `dd` replaces a block of a file while the machine is off.

1. The machine ran nothing meanwhile, so all that it has noted is the same in both.
2. ext4 keeps no checksum of a file's data, so the two disks differ in that block alone.
3. So a backup that does not read that block does the same in both, and is wrong in one. It could be any block of any file.

A backup that is always right must therefore read everything after each restart, which is what the proof exists to spare.
The same holds for a write under a mounted volume. An edit of an inode there has no defined result: the kernel may show either version, and may write its own copy back.
If the edit lasts, the first backup after the next mount finds it.

**Against 0.5.0.** It read everything after each mount, so it saved these edits on the first night. That is the price of the proof.
By its code it never saw the same write under a mounted volume until the next mount, since it too went by stamps alone. That was not run: the kernel at hand refuses writes to a mounted device.

**Tests.** `TestR28_AVolumeIsReadAgainAfterAToolHasWrittenItsSuperblock`, whose first history is that of the known bug's test, `TestR28_AttributesThatWereSetOnAnUnmountedDiskAreSaved` and
`TestR28_AFileThatWasGivenOtherBlocksOnAnUnmountedDiskIsSaved` fail without the fix.
`TestR28_AnEditThatLeavesNoTraceIsSavedWithin30Nights` spoils all 90 files and asserts the bound.
