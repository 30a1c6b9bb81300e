# N12a: A rollback wiped another stick under the same device name

Fixed before any release had it. A device's name is no identity.

**Found by** a model, before 0.6.0 was released. Whether it was testing or developing was not recorded.

**How it showed.** A home folder was backed up with an exFAT stick mounted in it. Another stick then took the same device and mount point. `restore --delete` deleted that stick's files and exited 0. Release 0.5.0 spared every mount under the top.

**Cause.** [N12](N12-rollback-guessed-at-mounts.md) knew a volume without a UUID by its type and source. FUSE drivers give the kernel no UUID, and before Linux 6.8 nothing can ask for one.

**Fix.** A volume on a device is known by its UUID alone, which comes from the kernel or from udev's links. Without one it matches nothing, so a rollback needs `--path`. The search for missing mounts still uses the name, since a wrong match there deletes nothing.

| Rejected | Why |
| --- | --- |
| The boot's ID with the disk's sequence number | A stick that is formatted again keeps both. |
| Reading the disk's first blocks | It needs root, and a parser for each file system. |

**Cost.** A rollback of a volume without a readable UUID needs `--path`.

**Test.** `TestARollbackSparesAnotherStickUnderTheSameDeviceName`. Its first version used bindfs under a device's name, and passed without the fix, so it now uses exFAT. udev's links were tried only with links that a script had made.
