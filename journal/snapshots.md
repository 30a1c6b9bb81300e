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

## The exact rules

[The manual](../docs/snapshots.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Busy files on btrfs

btrfs does not stop writers for a snapshot, so it may have some of their writes and lack earlier ones, as after a power cut.
`--snapshot` tries three times for a snapshot during which no file was written or deleted. Then it saves the busy files, names them as torn, and exits 7. It syncs the file system before and after, and warns if that fails.

| The busy files are | What to do |
| --- | --- |
| Those of a database, a virtual machine or another program that survives a power cut | Give `--trust-syncs`, or `trust-syncs: true` in a job. No file is then named. |
| Of no value, such as caches | Exclude them. |
| Others that must agree | Pause their program for the snapshot. Mounting with `flushoncommit` is not enough. |

A snapshot of your own gets no such check. Run `sync -f` before it, or a busy file can be far older than the snapshot.

### Saving a snapshot of your own

Any kind of snapshot can be saved so, and the live path need not exist on this machine. These commands for ZFS are not tested:

```sh
zfs snapshot tank/srv@tonight
lockvault backup /tank/srv/.zfs/snapshot/tonight --as /tank/srv --source files-1
zfs destroy tank/srv@tonight
```

If the snapshot's folder is no longer mounted, the backup exits 1.

### Nested mounts and subvolumes

A snapshot holds one file system or subvolume. If others lie under the path, even a tmpfs, the backup names them and exits 7. A rollback leaves them alone.
Back each up as a source of its own, and exclude it here or give `--one-file-system`. If the path of `--as` is itself such a nested volume, or lies in one, the backup exits 1.

These are skipped with only a note:

- proc, sysfs, devtmpfs, and a file system in memory right at `/dev`, `/run` or `/tmp`.
- Read-only snapshots of the same subvolume.
- Subvolumes that have since been deleted, if root runs the backup.

A copy from `btrfs receive` has no trace of nested volumes, so the backup looks for them at the live path. On a machine that lacks that path, they go unnoticed.

### What is read

A backup skips a file only if it can prove that the file is unchanged. On a new snapshot, that depends on its kind:

| A new snapshot of | The backup reads |
| --- | --- |
| btrfs, read-only, saved by root | The changed files, and a thirtieth of the rest |
| ext4 or XFS, as on LVM, or any other of btrfs | The same, and compares each with the live file |
| Anything else, such as ZFS, or a volume that is not mounted here | Every file |

### After a restart

The exception is btrfs, saved by root. There it reads the changed files and a thirtieth of the rest, even after a crash. It also reads those without checksums, as from `chattr +C` or `nodatasum`, even from a snapshot.

With `--trust-restarts`, given to `backup` or `agent`, a backup trusts file times across a restart on ext4, XFS, ZFS and btrfs, if the last backup had the flag too.
It then reads a thirtieth of the unchanged files each time. A change that left no times is saved within 30 backups, and not at once.

### Taking a snapshot

| | btrfs | LVM |
| --- | --- | --- |
| `--snapshot` needs | `btrfs-progs`, and the subvolume's top within the mount | `lvm2`, and ext4 or XFS right on the volume |
| The snapshot is in | `.lockvault-snapshot-*` at the mount point, whose modification time moves | A volume of that name, mounted under `/run` |
| It has room for | All that fits | A fifth of the volume's size, or less if the group has less. A thin one uses its pool. |

The snapshot is removed when the backup ends, even by `SIGKILL`. After a power cut, or if its helper process is killed too, the next `--snapshot` of that mount or volume group removes it. Other backups skip those folders.

If an LVM snapshot fills up, the backup names the files that it could not read, and exits 7. `--dry-run` takes no snapshot, and lists the live path.

From Go, give `client.Snapshot` or `client.SnapshotAs` to `Backup`.
