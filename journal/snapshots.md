# Reading only what changed in a snapshot

0.5.0 read each new snapshot whole (N34): 322 MiB of an unchanged tree, where restic read 2. A snapshot is another volume, and stamps
count only on the volume on which they were found. It also saved the snapshot under the snapshot's path, which cases and rollbacks did not know.

## The live name

Only the path that is opened leads into the snapshot. Names, real paths and the table of mounts are rewritten once, as if the snapshot stood at
the live path. The manifest is then that of a live backup, and neither the servers nor a restore changed.

That made one new danger. A snapshot shows an empty folder for each mount and nested subvolume. Saved under the live name, that would tell a
rollback to empty them. So each is recorded as left out, and gives exit 7 unless the caller excluded it. Snapshots of the nested subvolumes too were not
built: they would not be of one moment.

## Proofs

| Option | Verdict |
| --- | --- |
| Take the caller's word, and compare stamps | A write sets the times as it begins. A snapshot in the middle of one has the final stamps and half the bytes, which would then be inherited for good. A crash between two snapshots does the same. |
| Distrust the files that changed in the day before the snapshot | Most kinds of snapshot do not say when they were taken. Each changed file would be read on two nights. |
| btrfs: the transaction in each inode | An access time moves it, so every file that a user had read would be read again. |
| btrfs: `send --no-data` | It needs the last snapshot, which would pin a day's deleted data, erased patients' files included. |
| btrfs: extents newer than the parent's transaction, and equal stamps | Chosen. It needs one number in the manifest, visits only changed tree blocks, and holds through a crash. It needs root. |
| Others: save a file's stamps only if the live file has the same stamps and bytes, and no writer | Chosen. The entry is then as good as a live backup's, whenever the snapshot was taken, so the live volume's ground applies. Each file that is read is read twice. |

A file with `chattr +C` is overwritten in place, and its extents keep their age. btrfs still copies each block once after a snapshot, even a deleted one.
So such a file is bridged only from a parent that was a snapshot.

A snapshot of a 233 MB tree with one changed file now reads 3.6 to 5.5 MB in 0.3 s, where reading all takes 0.9 s from memory.
Measuring that found a wrong guess: a quiet subvolume's own generation can be older than its last snapshot's, so a live backup after one read everything. It now records the file system's.

ZFS could not be run, so it has no proof and no `--snapshot`.

## The thirtieth

A proof that is used once, as after a restart, would leave its files unread for good if only that night read a part. Reading a part on every night
would cost every quiet volume for ever. So the manifest has how much of the round is left, and each use of a proof sets that to a whole round.

## Removal

A deferred call does not survive `SIGKILL`, and a sweep by the next backup comes a day late, by when an LVM snapshot has slowed every write.
So a shell script in a session of its own takes the snapshot, waits for the end of a pipe from the backup, and removes it. The sweep is for a power cut.
It tells leftovers by a lock on the snapshot's folder, so it needs no process IDs and no clock.

## Tests

`TestR28_Snapshots` has 40 seeded nights on btrfs that mix live backups, `--snapshot` and `--as`, with remounts and erased parents, and frozen copies of ext4 and XFS.
LVM runs in an emulated Debian, in `e2e/guest`. A defragmentation stands in for a write that is under way at a btrfs snapshot.
