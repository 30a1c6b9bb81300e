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
