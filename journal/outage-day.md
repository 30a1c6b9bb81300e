# Outage day

Tried as a backup team would, every restore was right, and still 200 of them needed `xargs`, and nothing said whether the hour would hold.

## A plan is run by the client
A scheduler in the cluster could see every machine's progress. But the cluster is at its weakest on that day, and it cannot write to a server's disk.
So `recover` is a loop over ordinary restores, and the cluster only counts leases and keeps the last rehearsal.

**Carrying on** needs two things that a staging does not hold. One is which backup was chosen, since `latest` and `36h ago` move. The other is which sources are done,
since a server that is back at work no longer equals its backup. A journal on the client has both, by a hash of each source's settings, so mending one line
of the plan loses nothing. It goes when all is back, and after three days: otherwise next year's outage would be told that it is done.
Our first try at running a finished plan again printed 200 failures for folders that were not empty. A folder that holds all of its backup now counts as back.

**A pattern** could simply go to the earliest step that matches. Then `'*'` above `db-*` would take the databases' `critical` away in silence, so critical steps choose first.

## Rolling back
**Reuse** was a step in each worker, before its fetch, and only for a resume. That does not go with [planning by pack](restore-by-pack.md), which must know what is
wanted long before. One survey now hashes the destination and the staging first, and `--dry-run` is that survey alone. A chunk from the destination is hashed again as it is copied, and a
file that was left alone is restored after all if its change time has moved by the end. Fixing only a file's mode in place would save a copy, but no file is changed in place.
Chunks are matched at their own path and offset, so a file that was moved, or had bytes inserted, is fetched from there on.

**`--overwrite` removed a folder and then failed to rename** the file into its place: XFS refuses a rename between quota projects. Asking each folder for its project would cure that
one case, and leave encryption policies and others like it. So what is in the way is now moved aside until its replacement is in place, and whatever a rename refuses is
staged again inside its own folder, in a second round.

**`--delete`** runs last, and not at all after a miss: the encrypted copy of a file may be all that is left of it. It stays out of every mount, even one that the backup
has files under, because a share that was mounted later looks just the same.

## Depth
A restore held each folder on its path open, twice over when it merged, so 1,500 levels could not fit a limit of 1,024 files. Long paths would follow symbolic links.
Folders now come from a pool that keeps 128 open, and opens others again name by name.

## Owners
By number gives mail to another user on a reinstalled server. By name, as tar does, is wrong from a rescue disk, whose accounts are not those of the system that is being restored.
That case shows itself: the backup's own `etc/passwd` is part of the restore. So names are the default, and numbers are kept then.

## One WAL segment among 10,000
A stream's name is sealed under its backup's key, so that an erasure takes it too. A source for each segment would flood the report with missed sources, and a hash of the
name in the catalog would change the commit and outlive the key. We expected opening 10,000 manifests to take seconds. In batches it takes 0.15 s, so a node just does that,
newest first, and remembers 16 bits of each name: 0.03 s from then on. Both are whole `cat` commands, on a shared machine.

## A walk by the manual
A model played a new administrator, with only the README and the users' pages, before it had read any code. It went through the whole outage, the findings below were
mended, and it went through again from the start, at 251b7f0.

The cluster came from `init`: 16 nodes on eight loopback addresses, started by hand, so systemd, the package and a real network had no part. Two hundred servers were enrolled by token, each with random files of its own,
and backed up three times with changes between. Those "nights" were seconds apart, so the policies were set but never came into force. PostgreSQL 15 archived by the manual's recipe. The moment to go back to lay after the second night,
and rows were added and deleted after it. East's nodes were then killed and their disks deleted, with every server's files, config and cache. `secrets.json` was put away until the site was replaced.

The times are one run's, on 16 cores with a load of about 100 from other work. They show that no step waits on a timer, and say nothing of a hospital's hour.

| Step | Result | Seconds |
| --- | --- | --- |
| Rehearse against east, then west | 218 MiB verified; the result is in `status`, the report, the dashboard and the metrics | 2.3, 2.0 |
| 200 recovery tokens from west alone | | 0.7 |
| Enrol the replacements, one after another | | 7.5 |
| Each runs its own part, four at a time | 8,040 files equal in bytes, mode, owner and time, and so are the folders and links | 5.8 |
| All from one machine, interrupted after 0.5 s and run again | The same | 2.6 |
| The database | 203,000 rows with the digest that they had at the moment; no later insert or delete | 1.9 |
| Replace east, until healthy | `check --read-data` and `audit verify` pass, and all 200 back up again | 3.5 |
| Ransomware on one server | `--delete` leaves its tree equal to the last good backup | 0.1 |
| An administrator leaves | The old credential exits 8 | |

No restore was wrong in either walk. What the first one found lay between the features:

| Found | Now |
| --- | --- |
| After each base backup PostgreSQL archives a note of 338 bytes. That made the WAL's source "shrunk", which raises an alert, and a nightly false alarm hides the true one. | The recipe leaves the note out. A flag that spares a backup the mark would be ransomware's to use too. |
| Runs of one plan under different credentials on one machine shared a journal, and the first to end removed it. | The credential's source is part of the journal's name. |
| The lost servers' credentials still worked after the heal. | The runbook revokes them. |
| The runbook rolled back `/srv`, which is not the top of the packaged backup of `/etc` and `/home`. No plan showed how to put files back in place. | Both use `/` with a path. That was tried in a chroot. |
| A plan's `at` is read in each replacement's own time zone. | The examples have an offset, and say why. |
| The database's recipe lacked its credentials, Debian's config folder, and what follows the promotion. | It has them. |
| What a leaver had done lay among 1,850 lines of the trail, and undoing a policy that locks exited 8. | `audit list --by`; the runbook names the second role. |
| The report did not say which site was rehearsed, and `list` had no heading for labels. | Both do. |

## Missing here, and the other site stopped
A twin that refused every connection was taken as gone, so `restore --site` called the data that it lacked lost, with exit 1. But a stopped site may start again, and exit 1 tells a scheduler to give up.
Only the twin's own answer now makes a chunk lost. The cost is that after a site is destroyed, such a restore and `check` exit 5 until it is replaced. The restore still brings back the rest, and names what it lacks.
