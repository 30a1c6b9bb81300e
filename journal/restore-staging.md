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
