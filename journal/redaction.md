# Redaction

## On the servers
A client could redact with the calls that exist: read the tree, write a smaller one, erase. But a tree holds the chunk keys and reading it needs the restore role,
so every compliance officer could read every patient's files. The backup's home does the work instead, through its own gateway, so R1, R2 and R4 check it like any upload.
The original is the upload's parent, which pins its chunks.

## Two steps, not one
One atomic two-site "replace" would need a second kind of commit, one that the twin may refuse, and R5 rests on the twin never refusing a commit.
A redaction is therefore a commit and then an erasure. The state between them, both backups present, is safe, and three guards keep it from ending in neither:

- The erasure names the copy, and each site refuses it unless that copy is committed.
- A retention policy leaves a copy alone while its original exists. They have the same date, so it would otherwise expire one as a spare while the other was being erased.
- The copy carries a keyed hash of the paths. A repeat or a rival finds and uses it, and a second copy with the same hash is refused at commit.

A copy is never removed automatically after a refused erasure, because a frozen node might still be about to erase the original.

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
