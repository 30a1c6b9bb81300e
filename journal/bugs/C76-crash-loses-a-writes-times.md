# C76: After a power cut on the source, a write was never backed up

Fixed. A volume's files are read once more after each restart, and each time that it is loaded anew.

**How it showed.** Found by a tester of the client. A program overwrote part of a file and called `fdatasync`, and the power was cut before ext4 or XFS had logged the new times. Each later backup exited 0 with the old bytes.

**Cause.** The data outlived the crash and the times did not. A volume was known again across restarts, on purpose.

**Fix.** A volume's identity in `grounds` ([C54](C54-twin-taken-as-unchanged.md)) now includes the boot's ID, and the inode number of the folder that its driver or its disk has in `/sys`. That folder is made anew when the volume is loaded, so a disk that fails or is pulled counts too.

**Weighed.** The mount's ID is new in each container and systemd sandbox, which would then read everything every night. No call tells a program whether the last unmount was clean. To doubt only recent files would not do: the times that come back can be of any age.

**Limits.** A crash of a share's server cannot be seen: that is what is open of C54. Without a restart, a new loading is seen only on Linux, with `/sys`, and not through an overlay or a FUSE program that has no disk of its own.

**Test.** `TestR17_AWriteWhoseTimesACrashHasLostIsSaved`. Outside the tests: cuts on loop devices with ext4, XFS and btrfs.

**Cost.** The first backup after each restart reads every file, except on NFS, SMB, Ceph and OCFS2. So does each backup of a disk that is mounted only for it. Only chunks that differ are sent. No format changes.
