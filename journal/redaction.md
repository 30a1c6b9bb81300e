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
