# C30: A restore into FUSE synced only 64 files

Fixed. Only file systems on which `syncfs` is known to work are synced as a whole.

**Who found it.** The review of 0.4.0.

**How it showed.** After exit 0 and a power cut, 236 of 300 files on bindfs were empty.

**Cause.** Past 64 entries the restore counted on `syncfs`, which Linux answers for FUSE without asking the program.

**Fix.** Unless every volume that is written to is ext4, XFS, btrfs, F2FS, ZFS, tmpfs or an overlay, each file and folder is synced.

**Test.** `TestFilesRestoredThroughFUSEAreOnTheDisk`, which needs bindfs, and the script `restore-to-fuse-is-never-synced`.

**Cost.** One `fsync` for each entry on all other file systems, NFS and SMB among them.

**Attacked.** Files that `--overwrite` keeps were judged before the volume was, so only 64 of those were synced. The survey now asks each folder's volume, and the test covers it.
