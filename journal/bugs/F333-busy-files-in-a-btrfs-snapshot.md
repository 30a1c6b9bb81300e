# F333: Busy files in a btrfs snapshot are old, and of different moments

Fixed in 0.8.0: such files are named as torn, and the backup exits 7, unless `--trust-syncs` is given. Since 0.7.0, no file is older than the backup's start.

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

**`flushoncommit` does not give one moment.** It helps, but it stops no writer either. These are the mixed snapshots of 20, on Linux 7.3 with a loop device, without and with a `syncfs` before each:

| Mount | A writer that never pauses | 1 ms between its rounds |
| --- | --- | --- |
| Default | 19, 20 | 3, 6 |
| `flushoncommit` | 6, 13 | 0, 0 |

**Fix of the mixing.** The backup syncs again after the snapshot. Each write that the snapshot lacks then has an extent of a later transaction in the origin, which btrfs lists. If there is none, the snapshot equals the origin, and so is of one moment.
It tries three times for that, and then marks the listed files as torn. 0.7.0 had turned this down, since it cannot tell a writer that syncs from one that does not. `--trust-syncs` now lets the user say so.

The plan was to list all that was written between the two syncs. That names too much, since a write that reached the snapshot does no harm. It also names too little: a file that is replaced again and again can be empty in the snapshot,
and its inode gone by the second sync. So files that were cut or deleted count too. They are found by comparing the changed folders of the origin with the snapshot's.

**Cost.** The backup waits until the whole file system, with its other subvolumes, is written out. It now does so twice, and up to six times on a busy subvolume, even if the busy files are excluded.
A file that is first written between the snapshot and the end of the second sync is named, though it is sound. A snapshot that the caller takes is not checked.

**Tests.** `TestF333_*` in `e2e/backups`, which need root. The test of the age now gives `--trust-syncs`, since its files are busy.

**A bug of the fix.** A tester of the fix (a model) killed a backup during the sync, which left an empty holder until the next snapshot. The sync now comes before the holder is made. Only that tester's script shows this.
In one run with 900 MB of other files unwritten, the sync took a small backup from 0.05 to 0.91 s.
