# What a walk can miss

Independent checks found backups that exited 0 and were wrong: a file written through a memory map stayed stale for good, a share that
was not mounted was saved as an empty folder, and a folder renamed during the run was lost. In each case no system call had failed.

## Memory maps

Linux moves a file's times at the first write to a clean mapped page, and not again until the page has been written out.

| Option | Verdict |
| --- | --- |
| `sync_file_range(WAIT_BEFORE\|WRITE)` before each reading | Chosen. It flushes no disk. A later write faults, and shows. |
| `fdatasync` | Flushes the disk's cache for each file. |
| Ask `cachestat` for dirty pages, and read such files again next time | Every fresh file would be read twice, and the tree would need a new flag, which released clients refuse. |
| Find writers with a read lease | Only for a file's owner, and it can make the application's own `open` fail. |

A fresh file that has no writer [is no longer written out](races-of-first-backups.md#the-client).

Overlayfs does not pass `sync_file_range` down, but does pass down `FIEMAP` with its sync flag. On tmpfs pages are never clean, so
its files are always read. An overlay on tmpfs cannot be told from one on a disk by `statfs` or, in a container, by its options. But there `FIEMAP` fails.
So a file whose pages could not be cleaned is saved with a change time of 0, and the next backup reads it. That took the place of a check of each listed file's device.
Probing while listing would have opened every unchanged file of every overlay.

A file that an earlier release saved stale would stay so, as would a credential that it saved. So a parent without a `Coverage` is not trusted, once.

## Mounts

Device numbers miss bind mounts, take btrfs subvolumes for mounts, and need a `stat`, which hangs on a dead server. So mounts come from
`/proc/self/mountinfo`, and a mount point's kind from its parent's listing. Two kinds of line in that table mislead. A mount hidden by a later one above
it would make `--one-file-system` drop an ordinary folder. So would systemd's sandboxes, which bind `/etc` and `/usr` on themselves.

The manifest lists the mounts that the backup has files from. A missing one is carried forward, or the second night would exit 0 again.
`--allow-empty` clears it: it already meant "yes, that is gone". Holding each mount open would have saved its files, and made `umount` fail for the
length of a backup. Comparing the table at the start and the end would have raised an alarm for each automount that expired after it was saved.
So the table is read again only when an open fails or finds another inode.

A named path that a missing mount left empty used to end the whole backup, so `/etc` went unsaved because `/home` was not mounted. It is now a missing mount like any other.
If it is the only path there is still no backup: one of no files would become `latest`.

## Folders and files that move

A folder moved from ahead of the walk to behind it is never listed, so no error can show it. After the last file, each listed folder gets one
more `stat`. Those that changed are listed again, and a subfolder counts as missed if the walk did not get it whole and it holds a file older than
the backup. That test keeps new folders, copies and reused inode numbers at exit 0. It costs about 40 bytes and one call a folder: an unchanged tree of
16,703 entries in 1,667 folders took 0.23 to 0.31 CPU-seconds before, and 0.25 to 0.31 after. A second full walk would have needed no memory, and read every folder twice.

A single file was missed in the same way, and so was a log that was rotated between its listing and its reading. The walk now keeps a hash of each inode that it met,
8 bytes a file, and a file in a changed folder is missed if it is not among them and was born before the backup. A move sets the change time, and `cp -a` or `rsync` keep
the modification time, so only the birth time tells a moved file from a new one. Where there is none, as on some shares, the modification time stands in, and such a copy gives exit 7.
Saving the file after all would be better than naming it, but the tree is written in order, and its place has passed.

## Secrets

Names were no guide: the manual itself suggests `~/.lockvault.json`. Opening each small file to look would read unchanged files. So the first
bytes that the backup reads anyway are searched, and only a hit is parsed. A mailbox that holds one token is saved: a token expires, and the mail would be lost.
Data folders carry a tag with the cluster's ID. Key shards do not say whose they are, so any cluster's are skipped, which covers copies made before the tag.

## Patterns

Warning of each pattern that matches nothing would fill every night's mail, since most lines of a shared list match nothing on a given machine. Taking `/tmp`
to mean `./tmp` as well would drop data in silence. So each pattern gets other readings, and a warning needs one of those to match while the pattern does not.
At first that doubled the cost of patterns (200 of them: 0.7 to 1.3 CPU-seconds on the tree above). Comparing each glob's literal ending first more than paid it back.

## Attributes

A file whose attributes cannot all be read is saved with those that can, and the backup exits 7, since a lost ACL is a real loss. Its saved change time is 0, or the next
backup would inherit the gap with exit 0.

## The rules for moves

- If folders change during each of eight searches for moved files, the backup names those folders, and exits 7. So it does if, all through those searches, a hundred further folders change each second.
- In a quieter tree that still never rests, a backup on Linux watches every folder for renames during one more search. It cannot see them on other systems, on a share, among folders that are made meanwhile, by links, or in more folders than half of `fs.inotify.max_user_watches`. There a file that keeps moving can elude all the searches by chance. So whenever no search finds the tree at rest, the backup warns.
- A backup lists its PATHs once before it reads them, unless they are a snapshot. It names a new file that has the size and time of one which has since gone from another folder.
- Some moves always make a new file: those between mounts, on an overlay, and into a folder with a project quota or an encryption key. In such places a backup names a new file that has an old time, if a folder that the file may have left has changed and was listed after the file was made. It does the same for a new hard link to a file that has further names.

## The exact rules

[The manual](../docs/backup-reference.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### What is saved

On Linux and macOS a backup saves the following. macOS is not tested, and [Windows](../docs/windows.md#what-is-kept) has its own page.

- Contents and holes, names as raw bytes, symlinks and hard links.
- Modification times, all mode bits, and owners and groups by number and name.
- Extended attributes, up to 4,096 and 1 MiB a file. Only root can save `trusted.*` attributes.
- ACLs, and the flags of `chattr` or `chflags`. A file with the `nodump` flag is saved like any other.
- Devices and FIFOs, which are never read. Naming one as a PATH is refused: give it as [an image](../docs/images.md) or [a stream](../docs/backup.md#streams).

It does not save access times, creation times, quota projects, the flag `P`, or the two attributes in which XFS repeats an ACL. A folder that only leads to a named path is saved without its flags, and on macOS without its ACL.

These are skipped with a note:

- Sockets, the contents of `/proc`, `/sys` and the like, and the hidden folders of an unfinished restore.
- A [mount of backups](../docs/mount.md), or a bind mount or overlay of one, since a copy would outlive an erasure. Name it to save it. An overlay is recognised only if its layer is still mounted at the real, absolute path that was given.

### Credentials and keys

Whoever restored one of this cluster's credentials would gain its powers, and a saved key shard would outlive an erasure. So a backup skips these files with a note, whatever their names. A restored machine must [enrol again](../docs/credentials.md).

| Skipped | Saved if you name it as a PATH |
| --- | --- |
| This cluster's client configs, node configs and secrets, also inside other text of up to 64 KiB | Yes |
| A file that consists mostly of this cluster's enrolment tokens | Yes |
| A node's file of key shards, of any cluster | Yes |
| The contents of a data folder of one of this cluster's nodes, or of a copy of one | No |

A config or token is found only if it starts in the file's first 64 KiB. Streams, archives and disk images are not searched. `--dry-run` reads no file, so it lists these files too.

### The syntax of patterns

- `*`, `?`, `[a-z]` and `[!a-z]` match as in a shell, and never match a `/`. `{a,b}` matches either text. A backslash escapes these characters, except on Windows.
- A variable that is not set stays in the pattern as it is.
- `~ana/tmp` is in the home of the account `ana`. But `~ana/` and `~ana/*` mean a folder that is called `~ana`.
- In a file of patterns, a line that starts with `#` is a comment, so write `\#recycle` for such a name.
- That file may be UTF-8, or UTF-16 with a byte order mark, with any line ends. Any other file with a zero byte is refused.

A pattern draws a warning, even in a dry run, if it matches nothing only because it looks mistyped. Examples are `/` for `./`, stray quotes, a trailing comment, backslashes, the wrong case and another tool's syntax.

A backup never touches a mount that is excluded or that `--one-file-system` leaves out, so a hung one cannot hold it up. A folder that is bound on itself, as in systemd's sandboxes, does not count as a mount.

### Files that cannot be saved whole

In these cases the backup saves the rest, names the path on standard error and exits 7. If no file at all could be read, there is no backup.

| Case | What the backup holds of it |
| --- | --- |
| A file or folder cannot be read, even though it is still listed. | None of its contents |
| A folder under fscrypt lacks its key, as when its user is logged out. | None of its contents |
| Some of a file's attributes cannot be read, or do not fit. | Its contents and its other attributes |
| A file [keeps changing](#files-that-change). | Its last reading, marked as torn |
| A file or folder is [moved](#files-that-move), and the backup misses it. | Nothing |
| A mount is [missing](#missing-mounts-and-empty-folders), or goes during the backup. | Only what had been read |
| Sparse or other files of over 1 TiB add up to 4 EiB. | Only those that fit |

A file that is deleted during the backup is counted as vanished, and the backup exits 0.

### Files that change

A file that changes while it is read is read up to four times in all, or twice if it has 256 MiB or more. If it still changes, it is **torn**.
So is a file whose length differs from its stated size, or that keeps gaining or losing hard links. If a file is written between the reading of two of its hard links, the later name is torn, and is restored as a separate file.

Some writes leave a file's times as they were. So a backup checks these files by reading them twice:

- One that changed in the last 24 hours, and may be open for writing. Only root or the owner can rule that out, on a local disk under Linux.
- One on tmpfs, or in [some layers of an overlay](#which-files-are-read).

A backup cannot see that a program has paused between two writes that belong together, or is in one long direct write. Back up dumps or [snapshots](../docs/snapshots.md) of such programs' files.

### Files that move

A file or folder that is renamed or moved during a backup is either saved, or named with exit 7. There are these exceptions:

- One that is moved out of the PATHs counts as deleted.
- One that is made after the backup began may be left for the next backup.
- A copy followed by a deletion counts as a move only if it goes to another folder and keeps the modification time, as with `mv`. A hard link followed by a deletion always counts.

A backup searches up to eight times for files that have moved. If folders never stop changing meanwhile, it either names those folders and exits 7, or warns and exits 0 with `settled: false` in its JSON.
After that warning, a file that kept moving [may be missing](../docs/promises.md#known-limits). Exclude the busy folder, or back up a snapshot.

A new file with an old time can look like a moved one, and is then named too. The journal has [the exact rules](reading-the-source.md#the-rules-for-moves).

### Missing mounts and empty folders

**A mount is missing** if the job's last backup had files from it, and it is now gone or a blank disk. The backup names it and exits 7, each time, until it is back or the job runs once with `--allow-empty`.
Each job that saved the mount needs that. A new or edited job expects the mounts of the newest job whose paths overlap. With hundreds of mounts, a folder above the missing one may be named instead.

**A named folder or a stream has turned empty** if it had data in the last backup of the same paths, or else in the source's last backup. The command exits 1 and saves nothing, unless you give `--allow-empty`.
If a missing mount is the cause, the other PATHs are saved, with exit 7. An empty `lost+found` and an unfinished restore's hidden folders do not count as contents. It makes no difference that another job excludes those contents.

**A backup has [shrunk](../docs/retention.md#backups-that-have-shrunk)** if it is under half the size of the last one that had not. It is saved and flagged, with exit 0.

These checks need the earlier backup. If that cannot be read:

- An empty backup is saved, and policies keep the one before it for 30 days.
- A job that had mounts exits 5 while too many nodes are silent at both sites. With `--park` and a site away it is parked, and a missing mount is named later.

### Which files are read

A backup skips a file only if its size, modification time, change time and inode number are all as in the last backup, on the same volume. Where those prove nothing, it reads the file, and sends only the chunks that differ.

Every backup reads these files:

| Files | Why |
| --- | --- |
| Those on NFS, SMB, Ceph, OCFS2, FUSE or an unknown file system, unless you [trust the share](#trusting-a-share) | After a crash, a server can show old times for new bytes. |
| Those on FAT and exFAT | They have no change time. |
| Those on tmpfs, or in an overlay's layer on tmpfs, ZFS, squashfs or the like | A write through a memory map may not move their times. |
| A file that is itself a mount point | It is saved without its change time, and without its hard links. |

A file that looks unchanged is read once more in these cases:

| Case | Why |
| --- | --- |
| It changed just before the last backup began. | A second change in the same clock tick would not show. |
| It changed in the 24 hours before it was last read, and may have been open for writing. | A write sets the times only as it begins. |
| It is on another disk, subvolume or dataset, or on [some new snapshots](../docs/snapshots.md#what-is-read). | Inode numbers repeat between volumes. |
| The machine has restarted, or on Linux the disk was plugged in or mounted afresh. btrfs and `--trust-restarts` are [exceptions](../docs/snapshots.md#after-a-restart). | A crash can keep a write and lose its times. |
| Only one of the two backups ran with `CAP_SYS_ADMIN`, or their user namespaces differ. | They see different attributes and owners. |
| With `--ignore-inode` on a local disk, a folder above it has a new inode number. | The folder may have been exchanged. |
| The last backup is a redacted copy, or had `--ignore-inode` while this one has not. | That backup has less to compare. |

### Trusting a share

With `--trust-share-times`, files on shares are judged like those on a local disk, with these differences:

- Each backup also reads a thirtieth of the unchanged files, in turn, or a thirtieth for each day since the last backup. So a hidden change is saved within 30 backups, and by the first backup after 30 days.
- On NFS, SMB, Ceph and OCFS2, a restart of this machine does not make it read the files again.
- On FUSE or an unknown file system, a file is always read unless its change time is later than its modification time.
- There, and with `--ignore-inode`, the files of a folder that may have been exchanged are read. That is the share's top if it has changed since a day before the last backup, or another folder if both it and its parent have.
