# N37: A disk's bitmap was applied to its clone's backup

Fixed in 0.8.0. A bitmap is used only if its name contains the parent's ID, or with `--trust-bitmap`, wherever the server runs. The command line's contract was changed to say so.
The comparison of the server's files stays, since it catches most clones whose bitmap was vouched for by mistake, and it keeps backups from building on images of 0.6.0.

**Test.** `TestN37_ACloneThatIsCopiedInPlaceGetsItsOwnBytes`. The older tests, the recorded check and the benchmark keep one bitmap with a fixed name, so they now give `--trust-bitmap`, and still reach the code that they were written for.

## As of 0.7.0

Outside the manual's recipe, a clone that was copied over the disk's file in place was still taken for the disk. [I3](I3-disk-no-longer-in-use.md) and [I3a](I3a-clone-behind-a-forwarder.md) closed other ways.

A tester (a model) also attached a raw clone in the disk's place, in the same process. Raw files now have an identity too, and one file of the disk's size must be known (`TestAnExportIsKnownByTheFilesThatStoreItsBitmaps`).
If the disk or an old scratch file stays open beside such a clone, nothing tells the clone from a new scratch file, so that is open too.

Three more clones had the disk's path, inode and birth time: a btrfs snapshot that was renamed into its place, a copy of its volume that was mounted there, and a new file that got its inode on a volume without birth times.
A file's identity now has its generation, its volume's or subvolume's ID, and the lasting name of a mapped or loop device (`TestN37_ACloneWithTheDisksInodeGetsItsOwnBytes`, which needs root). Device numbers are left out, since a restart changes them for the same disk.

| Tried for a copy in place | Result |
| --- | --- |
| Trust no bitmap without the parent's ID in its name, or `--trust-bitmap` | It fixes the bug, and was built and tested. It was undone, since the command line's contract says that a bitmap of any name spares the reading. It is one condition in `mayUseBitmap`. |
| Look for a trace in the qcow2 file | A disk and its clone, each written once and with its bitmap cleared, differed in that one byte of data alone. |
| Compare the file's extents | On ext4, `dd conv=notrunc` moved no block of data, and one of two runs of `cp` got the very blocks back that it had freed, as far as they were compared. |
| Compare the device, inode, birth time and generation | Built, and kept for the clones above. `cp` over a file changes none of them. |
| Take more samples | Not built. One byte eludes any share short of all. |

So the old contract and the fix excluded each other, as the last section proves.

## As of 0.6.0

Fixed before any release, but for a limit that is proved below.

**How it showed.** Two clones of a disk shared a source and a `--name`. One was backed up, and the other then gave that ID to `--since`.
Its backup took every clean range from the first clone, and exited 0 unless a sample happened to differ.

**Cause.** Nothing tied the ID to the bitmap. The manual's recipe had the same fault: it kept the ID in a file beside the disk, which stayed when the disk was exchanged.

| Option | Verdict |
| --- | --- |
| Compare the bitmaps' names, or a disk's UUID | A clone has the same ones, and tools that rotate names would always read everything. |
| Compare addresses alone | `qemu-nbd` often serves one file after another at one socket, and other tools make a new socket each night. It fails both ways. |
| Require the ID in the bitmap's name | It is the one real proof, but `--dirty-bitmap` must take any name. **The recipe now does it.** |
| Compare all the files that the server has open | A scratch file, a log or a PID file is new each night. |
| **Compare the files that store bitmaps** | Chosen. A bitmap lives in a qcow2 file, whose header says so, or else only in a running server. |

**Fix.** A backup records digests of the server's address, its process and its open qcow2 files. The next one uses a bitmap only [if those match](../../docs/images.md#clones).
Otherwise it reads everything, and says why.

**A wrong guess (N55).** The first fix compared only the files that store bitmaps. But QEMU stores a new bitmap only when it stops. So two running overlays on one template, which had
an old bitmap of its own, passed for one disk. A new process must now have no qcow2 file open that the last backup did not see, and the recipe's scratch file is raw.

**Cost.** A disk is read whole once after it is moved, renamed or migrated. A remote server must keep its address.

**Tests.** `TestR28_ABitmapIsNotAppliedToTheBackupOfAClone`, `TestAnExportIsKnownByTheFilesThatStoreItsBitmaps`, and the end of `TestARunningMachineIsBackedUpAsTheManualSays`.

## What cannot be told

Let A be the disk, and B a clone that differs from A's last backup in one range which both bitmaps call clean. Give them the same size, bitmap and zero ranges.
Serve B from a remote server at A's address, or from a process that has both open, or copy it over A's file, which keeps the path, the inode and the birth time. Then every answer that the client can get is the same for both,
but for the bytes of that range. The range may be any clean one. So a client that is right for every such B must read all the clean ranges of A, and the bitmap would save nothing.

This is the case of a write that the bitmap has missed, and it is handled alike: the samples reach the range within 30 backups, and the backups in between are flagged.
