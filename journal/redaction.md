# Redaction

## On the servers
A client could redact with the calls that exist: read the tree, write a smaller one, erase. But a tree holds the chunk keys and reading it needs the restore role,
so every compliance officer could read every patient's files. The backup's home does the work instead, through its own gateway, so R1, R2 and R4 check it like any upload.
The original is the upload's parent, which pins its chunks.

## One change, not two
At first a redaction was a commit and then an erasure, because an atomic "replace" seemed to need a commit that the twin may refuse, and R5 rests on its never refusing one.
The state between the two was thought safe. It was not. An erasure that landed there exited 0 and left the copy, which nobody had been granted, and two redactions of one backup
each left a copy that held the other's patient. Three guards (a tag, an exception in policies, a check on the erasure) had only kept it from ending with neither.

The wrong guess was which half to extend. An erasure can be refused already, so the copy now rides on the erasure.

| Option | Verdict |
| --- | --- |
| Erase a backup's unfinished copies with it | The copy is still listed and restorable meanwhile, and an erasure must then finish several keys. |
| Commit the copy hidden, and reveal it with the erasure | Every reader of the catalog must learn to skip it, and a hidden copy with a live key outlasts a rival's erasure. |
| Keep the copy an open upload, and put its record in the erasure's intent | Chosen. Its refs reach both sites as an ordinary checkpoint, and its sealed manifest enters the log only with the intent, which excludes every rival. |

The price is one rule: the upload cannot end while that intent is undecided, since the twin may have filed it. Meanwhile the home answers "unavailable" for the copy's ID, never "no such backup".
An interrupted swap throws its copy away, and the tree is rewritten again.

## Who closes a case
The client searched and then told the servers to close. So an old client closed over a readable file, and any client closed over a backup that was still running.
Now each home searches the backups that began there, which includes unconfirmed ones. A closing may wait hours for an upload, so it cannot be one call. A job on one node would die with it,
and a record in the log would need cleaning up. The client instead carries the progress, sealed, from call to call, and any node goes on from it.
An upload is "earlier" by the log index of its Begin: no clock is involved, and a list of IDs would be 800 KB on a busy night.

## Hard links
Removing the other names inside each backup was not enough. The manual says to delete the file at the source first, and the next backup then has only the other name, with nothing to tie it to the case.
Adding that name as a path would destroy whatever has the name in other backups. So a case stores it with the file's size and modification time. The inode's number would not do: ext4 reuses it at once.

## Receipts reach the case first
A backup's ID is added to the case before it is touched, and the export asks the catalog for whichever receipts exist. Adding the receipt afterwards would lose it
whenever the client died between the two.

## Paths and the moving top
Paths were relative to each backup's top, which is the deepest folder that holds all that a source named. In a trial as a new user, one night's backup also named
`/etc/hostname`. Its top became `/`, the case found ten backups of eleven, and it could have been closed with the patient's scans still stored.

| Option | Verdict |
| --- | --- |
| Match a relative path under every folder | It walks every tree whole, and destroys files that only share the end of a path. |
| Match it under each named folder and those above | Cheap, but `records` would then empty a backup of `/srv/records`. Redaction must not guess. It is used only to refuse such a case as it opens. |
| Absolute paths, placed by the names in the manifest | Chosen. They have one meaning, and every stored backup already has the names. |

Redaction drops the names that repeat a path, which could move the top that is worked out from them, so it now adds the top as a name. A copy that 0.2.0 made
of a backup that had named the redacted folder itself lacks that, and only relative paths are sure to work in it.

## Details of a case

- **The order of lookalikes.** Those that both end like the case's paths and hold its files unchanged show first. Then come those that only hold such a file, which may be a form that everybody got at once, and then those with the longest matching end.
- **When names are learned.** A case learns them when it opens, whenever the servers check or close it, and before a backup is redacted or erased for it. A ruling teaches it nothing about any other backup.
- **Searching again.** Each node remembers the parts of file lists in which it found nothing, and does not read them again for another backup or command.
- **Small backups.** The servers do not know of one while it reads. Each opens an upload after one second, as does an S3 PUT, counted from its first byte. A closing waits two seconds for that.
- **Reopening.** In doubt a case is reopened: at least one site must be able to show that the backup was there when the case closed.
- **A redaction in a cut.** The site where the backup began lists the original as `unconfirmed`. The other lists the original, or the copy as `unconfirmed`. If only the last step failed, the first site lists the copy.

## The exact rules

[The manual](../docs/erasure-requests.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Opening a case

- A relative path starts at each backup's top, which moves when a source backs up more folders or fewer. Use one for a stream, which has no other.
- Accents match however they are stored. In a backup of Windows, `C:\Data\Docs`, `c:/data/docs` and `/C:/Data/Docs` are the same folder.
- A share's path, such as `\\server\share\4471`, is refused. Give the path on the server, and the relative path in any backup of the share.

A mistyped case would close with nothing erased. So `case open` refuses a `--sources` that matches no backup, and a relative path that a backup holds under another top.
It also refuses a path that no backup holds, unless you give `--allow-absent`.

### Snapshots and other lookalikes

Both commands take several IDs or `--all`, show the paths, and ask first unless given `--yes`. The audit trail records each ruling, without the paths.

- A ruling covers only one backup and its redacted copies, because a mount point may hold another disk on another day. What you rule out stays in that backup.
- A backup's likeliest lookalikes are shown first. More may appear once you have dealt with those.
- If only some of the paths are the person's, add those with `case include --path`, run `case redact`, and rule out the rest.
- To undo a mistaken ruling, add the path with `case include --path`. It then counts in every backup of the case's sources.

### Unreadable backups

If a backup holds a relative path under another top, or behind a symlink that it did not record, redact the absolute path that `case show --json` names. These backups can only be erased whole:

- One that is marked `damaged`, or whose list of files is damaged.
- One with over 25,000 lookalikes.
- One that was named through hundreds of symlinks, and had no room to record them.

Backups from [older releases](../CHANGELOG.md#backups-that-older-releases-made) can be unreadable too.

### Closing

`case close` has the servers search every backup of the case's sources, at both sites. It waits for backups and S3 uploads that are already running, and searches those too. Later ones do not hold it up.

| Exit | Why the case stays open |
| --- | --- |
| 3 | Only locked or held backups hold the paths. |
| 1 | Another backup holds them or may hold them, or a backup of those sources is [held back](../docs/runbook.md#a-backup-is-held-back). |
| 5 | The key of a removed backup of those sources cannot be destroyed yet, as when three nodes of a cell are down. |

A small backup of those sources has 2 seconds to make itself known. If its client is frozen or cut off, or the cluster is flooded, that backup exits 5 and can be run again.

When a case closes, it forgets its paths, and each site [wipes all its dead chunks](../docs/storage.md#when-space-comes-back), even those of expired backups. `gc --wait` does that at once.

`case export` needs both sites, since both sign it. It states the case's reference, state, dates and receipts, and no path. `verify-receipt` checks all of that.

### A case that is reopened

A closed case is reopened if a backup appears that it may not have searched:

- `lockvault reinstate` first reopens the source's cases that have closed since the backup was removed, and names them.
- [When two histories meet](../docs/runbook.md#when-two-histories-meet), a backup may come back that is older than the closing. The servers reopen the case within seconds of both sites having it. A site that only catches up reopens nothing.
- A [parked backup](../docs/site-away.md) whose disks were away at the closing reopens the case before it is committed.
- So does one that is [imported](../docs/archives.md#import-it), or dated with `--taken`.

The audit trail records `case reopen`. The case keeps its deadline and receipts, but cannot close until you have given all of its paths again:

```sh
lockvault case include DSR-881 --path /srv/records/patients/4471    # add --allow-absent if the backup lacks them
lockvault case show DSR-881
```

Until then `case list` marks the case (`needs_paths` in JSON), and a restore of a backup that may have come back names it.

### Redacting one backup

`redact ID --path P` replaces a backup with a copy that lacks the paths and their hard links, and [erases](../docs/locks.md#erasure) the original. It happens whole or not at all, with one entry in the audit trail.
The copy has a new ID and key, and the same source, date, flags, place in listings and retention. A backup of nothing else becomes an empty one.
The time depends on the number of files, and not on their size.

A path leads through symlinks. If it ends in one, `redact` removes only the link, while a case removes [its target too](#other-names-of-the-files).

| Exit | Meaning |
| --- | --- |
| 3 | The backup is locked or held, and stays as it is. |
| 4 | It holds none of the paths, or an erasure or another redaction came first. The message gives any copy's ID, and `case redact` goes on with that copy. |
| 6 | The link failed midway. Until it mends, each site lists the original or the copy, perhaps as `unconfirmed`. |

`redact ID --case REF` takes the case's paths, and `erase ID --case REF` erases a whole backup. Both add their receipt to the case.

### States

Auditors and administrators may run `case list` too.

| State | Meaning |
| --- | --- |
| `open`, `overdue` | The case is not closed, and its deadline is ahead or has passed. |
| `retained` | Only locked backups hold the paths. At `retained_until` the first of those locks reaches its date, and the case is open or overdue again. |
| `closed` | No backup held the paths when it was closed. |

That lock may [last a little longer](../docs/locks.md#when-a-lock-ends). A parked backup that [awaits an officer or is damaged](../docs/site-away.md#a-backup-that-awaits-an-officer) never counts as locked.

Each list or report checks the open cases afresh. If a cell does not answer within 3 seconds, it shows the recorded state, which the servers renew every minute.
If the sites' clocks disagree, the date is the middle one of theirs and this machine's.

### Other names of the files

Each search learns other names of the case's files. `case open` and `case show` print them, along with any ruled-out path in them that must stay at the source.

| Other name | Where it counts |
| --- | --- |
| A hard link | In every backup where the file has the same size and modification time. In another source, it must begin with the same bytes too. |
| Where a path leads through symlinks | In that source's backups, even if the link is in one and the files in another. |
| The absolute form of a relative path | In that source's backups, whatever their top. |
| The path in a backup that was named through a symlink, as `/srv/current/9` for `/data/records/9` | Only in the backups in which the link led there. It is not printed. |
| An included lookalike | In that one backup, with its hard links and any symlink's target. |

A symlink inside one of the case's folders is removed, and not followed.

A case holds up to 25,000 such names, and 4 MiB of them. Each version of a hard link, each target of a symlink and each ruling counts, for each source.
`case open` refuses a case that would start with over 10,000 lookalikes. Narrow `--sources` to stay within these limits.

### Where lookalikes are sought

Each backup's whole list of files is searched. For `/srv/patients/4471`, these are lookalikes:

| Lookalike | Example |
| --- | --- |
| The same last name, anywhere | `/snaps/monday/patients/4471` or `/snaps/12/4471` |
| A folder of any name that holds one of the case's files unchanged | `/snaps/12/snapshot`, a snapshot of that very folder |

So `/home/ann/notes.txt` has a lookalike in nearly every other `notes.txt`. Relative paths have lookalikes too: the S3 key `2026/patients/4471/note` has one of `patients/4471`.

A name in a neighbouring folder, where the backup covers the folder above both, is judged by [which name stands for the person](bugs/CH3-case-closed-over-another-name.md). For `/srv/patients/4471/scan`, neither `/srv/patients/4472/scan` nor the file `/snap/patients/4472/scan` needs a ruling. For `/srv/patients/4471`, `/srv/discharged/4471` does.

A file is unchanged if it has the same **fingerprint** as in a backup of the case's paths. That is its path below the folder, size, first bytes and modification time, and its change time if both backups have one.
So a form that every patient has matches only if it was copied in the same tick of the clock. What lies behind a symlink counts only in its own source.
A case keeps any number of fingerprints. They count as names until it has 4,096, and each further 30,000 or so cost one more search.

### Restores during a case

A `restore`, `recover`, `mount` or `cat` that might return an open case's files goes ahead, and names the case on standard error. `restore --json` has it in `open_cases`, which is null if the cases could not be reached within 3 seconds.

`--without-cases` has `restore` and `recover` leave out the files of open and retained cases, so that a recovery from a locked backup does not undo an erasure.
If it cannot be told which files those are, as when a reopened case lacks its paths, that backup is not restored. Use `--exclude` then.

The `restore` role is told exactly which cases apply, unless the search for lookalikes takes over 2 seconds, when the case is named anyway.
A machine's own credential is told of every case on its source that is older than the backup, so that it cannot test guesses at the paths.
