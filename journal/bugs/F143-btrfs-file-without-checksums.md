# F143: A file without checksums on btrfs was trusted across a restart

Fixed.

**Found by** a developer (a model), by reading.

**How it showed.** The blocks of a file with `chattr +C`, or from a mount with `nodatasum`, were written while the disk was unmounted. Backups kept its old bytes with exit 0, for up to 30 nights.

**Cause.** btrfs was trusted since its checksums make such a write an error. These files have none.

**Fix.** A backup records which mount of the volume it saw. After another, it asks each unchanged file's inode for checksums, and reads those that have none. `--trust-restarts` spares that.
To read them from every new snapshot needs no record, but would read all the disks of a host's virtual machines each night.

**Cost.** After a restart, and once after the upgrade, each file is opened, and those files are read whole.

**Test.** `TestF143_AnEditOfAnUnmountedBtrfsWithoutChecksumsIsSavedAtOnce`, which needs root.
