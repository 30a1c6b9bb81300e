# C54: Every later backup saved another file's bytes

Fixed. A file's stamps count only on the volume on which the last backup found them. What this page leaves open is closed by [N13](N13-unproved-files-were-not-read.md): shares are read.

**How it showed.** Found by a tester of the clients. A loop wrote a file of one size to two btrfs subvolumes in one tick, and a symlink was then turned from the first to the second. Each later backup exited 0 with the first one's bytes. With `--ignore-inode` two plain folders were enough.

**Cause.** Inode numbers repeat between volumes, and a link, a rename or a mount above a file does not move its change time.

**Fix.** A manifest records its `grounds`: which volume is at the top, and at each path where another begins. A volume is known by its ID, its UUID and its mount, and since [C76](C76-crash-loses-a-writes-times.md) by its loading, which tells a clone under its original's device name too. A file on another ground is read. Where inode numbers prove nothing, the folders above it must be the same too: by their own numbers on a local disk, and on a share by the change times that a rename moves.

**Weighed.** A device number in each entry needs a new tree format, and would have every file read after a restart. To follow a snapshot back to its origin would spare its reading, but a btrfs snapshot can hold half of a write whose end leaves no trace in the next.

**Open.** A file server can exchange two volumes inside one share while their files have the same inode numbers, sizes and times, or lose a write's times in a crash. The client is then shown just what it is shown of an unchanged file, so only reading every file of every share at each backup would tell. `--reread` does that.

**Tests.** `TestR17_ATwinThatTakesAFilesPathIsRead` and `TestR17_FilesOnAShareAreDoubtedUnderFoldersThatMayHaveBeenExchanged`. `TestKnownBug_C54_AVolumeShowsTheSameStampsForOtherBytes` (removed) shows what is open.

**Cost.** One full reading after the upgrade, which mends what was stale. A backup of a new btrfs or ZFS snapshot reads all of it. On FUSE, and on a share with `--ignore-inode`, a folder is read again if it and the one above it have both changed, and all is if the share's top has. Only chunks that differ are sent. 8 bytes of the manifest for each volume.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N13](N13-unproved-files-were-not-read.md) cover this now.
