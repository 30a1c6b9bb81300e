# F333: Busy files in a btrfs snapshot are old, and of different moments

Half fixed. No file is older than the backup's start now. Open: files that are written without a sync while the snapshot is taken can be of different moments, with exit 0.

**Found by** a tester of the promises (a model).

**How it showed.** A process wrote a counter to 8 files in order, with no `fsync`. Each held at least 203025 before a backup with `--snapshot`, which exited 0 and restored numbers from 170296 to 205278. One file kept its old value through 25 snapshots. With 1 ms between the writer's rounds, 1 or 2 of 12 backups were mixed, and with 20 ms none. With `fsync` after each write, none of 15 was.

**Cause.** The kernel's snapshot holds those bytes (Linux 7.3, a loop device). It has only what was written out, it stops no writer, and its own flush passed over most busy files. Why it did was not looked into.

**Tried.** 20 snapshots each, with `btrfs subvolume snapshot`, under a writer that never pauses:

| Before the snapshot | Mixed | Older than the start |
| --- | --- | --- |
| Nothing (two runs) | 20, 20 | 19, 20 |
| `btrfs filesystem sync` | 19 | 17 |
| `syncfs` | 20 | 0 |
| `syncfs` twice | 19 | 0 |
| `fsfreeze`, then a thaw | 20 | 0 |

A freeze that lasts would stop the writers, but the snapshot waits for the thaw too: it had not returned after 2 s.

**Fix of the age.** `fssnap.Take` calls `syncfs` on btrfs. If that fails, the backup warns and goes on, since the error may be that of any file in any subvolume, and a failing disk needs its backup most. No test reaches that warning. The manual's recipe for `--as` has `sync -f`.

With the fix, the script that found this restored no file from before the start in 15 backups, and 13 were still mixed.

**Weighed, not built.** Mark as torn each file that changed between the sync and the snapshot. That cannot tell a writer that syncs from one that does not, so a running database's sound backup would exit 7 night after night. It would also mend no backup.

**Cost.** The backup waits until the whole file system, with its other subvolumes, is written out. The time was not measured.

**Tests.** `TestF333_ASnapshotHoldsWhatWasWrittenBeforeTheBackupBegan` and `TestKnownBug_F333_BusyFilesInABtrfsSnapshotAreOfDifferentMoments`. Both need root.

**A bug of the fix.** A tester of the fix (a model) killed a backup during the sync, which left an empty holder until the next snapshot. The sync now comes before the holder is made. Only that tester's script shows this.
In one run with 900 MB of other files unwritten, the sync took a small backup from 0.05 to 0.91 s.
