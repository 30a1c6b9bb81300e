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
