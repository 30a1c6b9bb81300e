# N34d: Three gaps in snapshots and bitmaps passed with exit 0

Fixed before any release. An independent check found them.

| What happened | Cause | Fix |
| --- | --- | --- |
| A disk was shrunk by 64 KiB and grown again, and backups by bitmap kept its old tail. | A clean chunk was checked only if all of it had turned to zeros. | It is checked if any part has. |
| A nested subvolume was skipped as a snapshot when the live path was on another machine. | Its absence from the live path was taken for a deletion. | Only the snapshot's own origin can show that, and only that origin's snapshots are skipped. |
| A snapshot's mount failed, and a stray file in its mount point was saved as the live path. | Only the live path's mounts were recorded. | The snapshot's mount is recorded too. |

The check also gave `--since` a backup of a clone of the disk. That is [N37](N37-bitmap-of-a-clone.md).

**Cost.** The manifest records one more mount. No time was measured.

**Tests.** `TestR28_ACleanRangeThatHasTurnedToZerosInsideAChunkIsSaved`, and "what is missing" in `TestR28_Snapshots`.
