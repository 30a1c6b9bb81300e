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
