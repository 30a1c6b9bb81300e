# F334: A snapshot lacked a tmpfs, and the backup exited 0

Fixed, except for the system's own mounts, which the manual now names.

**Found by** a tester of the promises (a model).

**How it showed.** `--snapshot` left out a tmpfs with files under its path, with a note and exit 0. The manual promises exit 7, and a backup without the flag saves those files.

**Cause.** `lackedBySnapshot` spared every file system in memory, wherever it was mounted. So did `unsentIn`, for a copy from `btrfs receive`.

**Fix.** Both ask `isSystemScratch`, which spares only devtmpfs, and a file system in memory right at `/dev`, `/run` or `/tmp`. Nearly every machine has those, so to name them would make each plain `--snapshot /` exit 7, and teach its operator to overlook that code.

**Cost.** A job with any other tmpfs under its snapshot, such as `/var/tmp` or a chroot's `run`, exits 7 until it excludes that or gives `--one-file-system`.

**Tests.** `TestF334_ATmpfsThatASnapshotLacksIsNamed`, which needs root, and `TestF334_OnlyTheSystemsOwnMountsInMemoryMayBeLacked`. None has a tmpfs under a received copy.
