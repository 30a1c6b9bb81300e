# Staging a restore

R15 says that files are put in place only after a last check, that an erasure removes the staging, and
that an interrupted restore resumes. `--overwrite` must also work on a destination in any state.
These choices were reasoned, and then tested; only the figures given were measured.

## Where the staging is
A sibling of the destination could be renamed into place in one call. It was rejected because it touches the
parent, and fails when the destination is a mount point, which it usually is after a disaster. So the
staging is inside the destination, and its top-level entries are renamed one by one. The cost is a rename for
each of them, which matters only for a million files directly in the top folder.

The first version gave `EXDEV` for any file system mounted under the destination, such as `/var` under a
server's root. Copying across would need the space twice, on the wrong disk. Now each such file system gets a
staging of its own, and an empty folder in the staging above marks it, so a later process can find and
remove it with no other record.

## Resuming with no journal
A list of finished files is only true after an fsync, and a restore should not pay for 58,000 of those.
Instead a resume hashes each staged chunk against its key, and fetches those that differ. That is right after a
kill, a power cut or a stray edit, and a first try pays nothing for it. The resume pays one read of the staging.

## A kill during the renames
The destination was then not empty, so the same command was refused. Moving the placed entries back into the staging
would have been simplest, but the resume would then overwrite whatever the user had changed in them since, with no
`--overwrite`. Staging only the rest again would break hard links between the two parts. So a restore writes a small note
into the staging before its first rename: its counts, and a digest of the top folder's names. A later try whose placed and
staged names add up to that digest makes the last check and renames the rest. One gap is left, and is as short as a few system
calls: a kill after the note's removal leaves every entry in place, and the top folder without its mode and time.

## Handles, not `os.Root`
`os.Root` follows links that stay inside the root, and has no call for attributes or devices. The restore
holds each folder open and uses the `*at` calls with `O_NOFOLLOW`, which also makes depth irrelevant
(tested at 18,000 bytes). A folder counts its unfinished entries; whoever finishes the last gives the folder its
mode, time and default ACL. So nothing inherits an ACL, and memory does not grow with the number of folders.
Only `--overwrite` keeps each folder's entry, because a folder that already exists is merged and not renamed.
It also keeps a small record for each inode that has several names.

## Syncing
At first nothing was synced into an empty folder; [the review](review.md#what-exit-0-of-a-restore-means) changed that. With `--overwrite`, good files must not
give way to unsynced ones. One `syncfs` did that cheaply for many files, but it waits for everybody's writes: a
test of two small overwrites took 3.8 s beside other work, and 0.2 s after the change below (a shared machine, with
different neighbours). Now the first 64 files are synced one by one, and `syncfs` is only for more.

## Lost data
A file with a lost chunk is removed and named. Zeros under the right name would be a bad restore called good.
A lost leaf of the tree at first ended the walk, which lost every later file. The reader now skips to the next
readable leaf, and folders whose entries were lost are made with mode 0700.

## A wrong guess about rate limits
All 32 workers shared one token bucket and paid after each reply. The average was right, but they took
turns in small steps, so at 32 KiB/s no batch finished for over 30 s, and an interrupted restore had nothing to
resume from. The erasure tests took 200 s for it. With four calls at most under a limit they take 56 s, most of that
waiting for leases and timeouts.

## Seeded runs for 0.5.0

These programs are not part of the project. They ran against real clusters, once before and once after the last fixes of the resume.

| Program | Seeds | Ran |
| --- | --- | --- |
| `generations.py` | 54, from 70000 and 72000 | 853 backups and 2,606 restores, and 526 more that were killed or interrupted; on ext4, XFS, compressed btrfs and tmpfs |
| `busy-source.py` | 18, among those | 128 backups of a tree that was being rewritten, each followed by a quiet one |
| `racing-twins.py` | 10, from 70040 and 72200 | Five sources at once; in half of the seeds a node was killed in each round |
| `scopes.py` | 120, from 70100 and 72100 | Random paths, patterns, caches and mounts |

None differed, nor did 12 more seeds of the first, four of them with large files. `scopes.py links` misjudges: see [C8](bugs/C8-link-replaced-by-folder.md). Its replacement passed 80 seeds, and fails 6 of 20 on 0.4.0.

## A failed sync, and a slow reader

If a sync of the whole file system reports a failed write, the restore syncs and reads back each of its own files, and fails only if one of those is affected.
`cat` and `--tar` wait for room in a pipe, a socket or a terminal before they check the lease, so that no write is left waiting for a slow reader.

## The exact rules

[The manual](../docs/restore-reference.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Naming backups and paths

Wherever a command takes an `ID`, it takes any of [these forms](../docs/restore.md#find-the-right-backup). A shortened ID must be unique, even among the erased and expired backups of all sources.

A path in a backup is literal. It is either relative to the backup's top, or absolute as it was on the source.
If an absolute path lies outside the top, its first slash stands for the top. So in a backup of `/srv`, `/www/index.html` means `/srv/www/index.html`.

### Times

| Form | Meaning |
| --- | --- |
| `2027-01-05 14:30`, `2027-01-05 14:30:05` | The whole of that second, in this machine's time zone. A time that a change of the clocks repeats or skips needs its offset. |
| `2027-01-05T14:30:05Z`, `2027-01-05 14:30+01:00` | The same, in the given zone. |
| `2027-01-05` | That whole day, so `--at` includes the day's backups. |
| `36h ago` | That long before now. |

### Flags of `list`

In JSON, each backup has `job`, which is empty if it has no name, [`doubtful`](../docs/ransomware.md), `locked_until`, `keep_until`, `top`, `paths` and `labels`. A backup that was made without `--keep` has no `keep_until`, since a [policy](../docs/retention.md) decides when it expires.

`top`, `paths` and `labels` are encrypted under the backup's key. They are null if your credential may not restore the backup, if its key is out of reach, or if you give `--brief`, which is quicker.

### Flags of `restore`

Without `--site`, a restore starts at the site where the backup was made, and uses the other for whatever that one lacks.

`--critical` needs the `restore` role or a recovery credential. Otherwise the restore says so, and runs as an ordinary one. Other restores in the same cell wait for a critical one for up to 5 seconds, and then for up to a quarter of the time.

### `ls`, `cat`, `find` and `diff`

`cat ID PATH` writes one file to standard output. With `--by-name`, `latest` is the newest backup of the stream called `PATH`. It exits 1 if that could be a backup whose key is lost.
`--once` does the same, but exits 3 if that name is stored with two contents.

`wal-fetch FILE` writes one file of [PostgreSQL's archived WAL](../docs/postgresql.md), and tells a gap in the archive from its end.

`find PATTERN [--source NAME] [-i]` lists what matches in every backup, oldest first.

- `--source` takes a pattern, as it does for `list`. If that matches no committed backup, `find` exits 4. With one source, `--job` searches only that job's backups.
- Accents match however they are stored. A case takes a path as `find` prints it.
- A pattern that starts with literal folders is quicker, since the servers read only those.
- A first `/` may stand for the root of the source's file system.
- If a backup's top matches, or a folder above it does, the backup is listed with the path `.`.
- A pattern may have four `**`, and its `{a,b}` may stand for 256 patterns.
- If some backups are too damaged to search, it lists the rest and exits 1.

`diff OLD NEW` lists each path as `added`, `removed` or `modified`, or as `metadata` if only its mode, owner, time or attributes differ. `--at` applies to the first `latest`, and `--job` to each.

### Names in listings

With `--json`, `ls`, `find` and `diff` print one array as they go. After a failure, the array is left unclosed.

### Metadata

Names are restored as their exact bytes, at any depth. Access times are set to the modification time.

Holes come back as holes. Zeros that were allocated on Linux, as in a swap file, come back allocated, but a rollback does not repair a file that has holes in their place.

When the destination refuses something, the restore still writes the file's content, goes on with the rest, and exits 1:

| What is refused | Result |
| --- | --- |
| An owner or a group | The file loses its setuid and setgid bits. |
| A POSIX ACL | Only the file's owner gets access to it. |
| Another attribute or ACL, a flag, a mode, or a time that the volume cannot hold | The file lacks it. |
| A hard link, because its names lie on different mounts or in different XFS quota projects | The names become separate files, and each parted one is named. |
| A device | It is absent, and is named. |

For the first three, a note gives the number of such files and one example. The same command with `--overwrite --dry-run` lists them all.
An ordinary user gets the note and exit 0 where only root's privilege was lacking. So does the top of a read-only mount under which the backup has nothing.

### Flags

Only root can make an entry immutable or append-only. A restore never lifts such a flag, so run `chattr -ia` first on an entry that has to change.

Flags are set last, as are the ACLs of macOS and [Windows](../docs/windows.md#what-is-kept). If a restore is killed at that step, run it again with `--overwrite`.
If the volume lacks a flag that only tunes storage (`A`, `c`, `C`, `m`, `t`, `T` or `x`), the restore says so and exits 0.

### Owners

Owners, groups and the accounts in ACLs go by name. A note counts the files whose numbers have changed as a result.

| The saved name | The file gets |
| --- | --- |
| Is in `/etc/passwd` or `/etc/group` | That account's number on this machine. |
| Is unknown here, and so is its number | The saved number. |
| Is unknown here, and its number belongs to another name | The account of whoever restores, and no setuid or setgid bit. A restore by root then exits 1. |

Accounts that only LDAP or the like knows count as unknown.

The saved numbers are kept if you give `--numeric-owner`. They are also kept if the restore includes the backup's own `etc/passwd`, as when you restore a whole system from a rescue disk.

A backup records the names of about 3,000 accounts in ACLs. On another system, any further account counts as unknown unless it owns a restored file. Use `--numeric-owner` if both systems number their accounts alike.
Backups from [older releases](../CHANGELOG.md#backups-that-older-releases-made) record less.

### Tar archives

An archive holds what a restored folder would, with these differences:

- Holes are written as zeros.
- With `--path`, the archive has the folders on the way, but not the top. tar sets their metadata even where they already exist.
- A mount point that was saved without its metadata has the mode 0755.
- Flags are carried for `bsdtar --fflags`. GNU tar warns that it ignores them.
- One entry's attributes can take just under 1 MiB. Beyond that, some are left out, the archive is otherwise whole, and the exit code is 1.

GNU tar needs `--acls --xattrs --xattrs-include='*'` to set ACLs and attributes. Version 1.34 then needs root too, since it otherwise fails on a read-only file that has an extended attribute.

Owners and ACLs go by name, unless the archive has the backup's `etc/passwd`. If an ACL has a name that the machine lacks, tar warns. That ACL keeps its numbers if you gave `--xattrs-include`, and is lost if you did not.
To keep all numbers, give tar `--numeric-owner` in place of `--acls`.

If the restore fails midway, tar fails too. On Linux that holds even after a kill or a full disk, once anything has been written. It does not hold if a link such as `ssh` loses the end of the archive.

### How a restore ends

A restore builds and verifies everything in the hidden folder `DEST/.lockvault-restore-…`, checks that the backup still exists, and renames the entries into `DEST`.
Then it sets the folders' metadata, restores any files that changed meanwhile or lie in another quota project, and carries out `--delete`.

| What happens | Exit | State of `DEST` |
| --- | --- | --- |
| You press Ctrl-C, or the process is killed. | 1, or none | The hidden folder stays for a resume. |
| No site answers for 15 seconds, or for 5 minutes if [the network is gone](../docs/laptops.md#sleep-and-a-change-of-network). | 5 | The same. |
| Another program removes something from the hidden folder. | 1 | The same, and nothing else has changed. |
| The disk fills up before the renames. | 5 | It is as it was. |
| `DEST` is not empty, and there is no `--overwrite`. | 1 | Your files are untouched. If one appeared meanwhile, the hidden folder stays. |
| An ordinary user restores a `--path` or a stream into a read-only `DEST`. | 1 | It is as it was. Make it writable first. |
| A `--path` is not in the backup. | 4 | It is as it was. |
| The backup is [erased](#erasure-while-reading) or expires. | 4 | The hidden folder is removed. |
| Two names are one on the destination, as `a` and `A` can be. | 1 | It lacks one of the two, which is named. |
| Some data is lost at both sites. | 1 | It lacks the damaged files, which are named. |
| Some data is lost at one site, and the other is slow or away. | 5 | The same. Later, restore those with `--overwrite --path`. |

### Stopping and resuming

To resume, run the same command again. It checks what the hidden folder holds, and fetches only what is missing or wrong, so it is safe after a power cut too.

A restore that stops during the renames says that part of the backup is in place. A resume leaves that part alone, with whatever programs have written to it, unless you give `--overwrite`.
It joins a hard link's other names to the one in place. If a program has changed or renamed that one, they get the backup's content instead.

| If | Then |
| --- | --- |
| The resume says that `DEST` is not empty | The restore was killed at its very end. Add `--overwrite`. |
| `DEST` was backed up while the restore was unfinished | That new backup is refused there, even as `latest`. Name the first backup, or remove the hidden folder. |
| You find a `.lockvault-replaced-…` | It is a new entry beside its place, and the old one is in the hidden folder. A resume removes both. |

The last case needs a kill while a folder and a file change places, or a volume without hard links. If you give that restore up, or its backup is erased, remove the entry yourself.

### What is synced

Contents are synced before they get their names, and the names afterwards.

On ext4, XFS, btrfs, F2FS and ZFS under Linux 5.8 or later, a restore of over 64 entries syncs the whole file system. So it waits for other programs' writes too, but fails only if one of its own files is affected. Elsewhere it syncs each file.

### Erasure while reading

A command that reads a backup holds a lease of a few seconds on it, and keeps renewing that. An erasure is acknowledged only once those leases have ended. So a restore that is running, paused or cut off never succeeds afterwards.

A restore that meets an erasure during its renames takes them all back, puts back the files that it had replaced, and names the paths. Whatever programs wrote to those paths meanwhile is lost.
Once it has checked the lease after its last rename, it finishes and exits 0, whatever becomes of the backup.

What an earlier, stopped try had put in place stays. The files that it had replaced go with the hidden folder.
If a restore stops and cannot tell whether its lease covered its last rename, it moves that entry back into the hidden folder. A resume puts it in place again, with any changes.

`cat` and `--tar` stop with exit 4, and cannot take back what they have written. A slow reader gets no more than was already waiting for it.
One more write can still complete on Windows, on a terminal under macOS or of another user, or from [a process that was frozen](../docs/promises.md#known-limits).
