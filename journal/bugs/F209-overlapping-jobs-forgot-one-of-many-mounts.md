# F209: Jobs that ran at the same time forgot one of many mounts

Fixed. It needs level 3 and a new client. It is what [F102](F102-overlapping-jobs-forgot-mounts.md) left, and leaves [F210](F210-one-of-many-mounts-goes-with-its-folder.md).

**Found by** a developer (a model), by reading.

**How it showed.** A machine had over 10 KiB of mount points, and its parent was another job's backup that knew of none. One went missing, and the backup exited 0.

**Cause.** A series' mounts came only by their paths.

**Fix.** Their digests come too. The client takes those whose folders it walks, and hands no other on.

**Cost.** Up to 16 KiB more in the answer to a `Begin`.

**Tests.** `TestR17_OneOfManyMountsIsMissedThatOnlyItsOwnSeriesKnows`.
