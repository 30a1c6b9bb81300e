# A4: A revoked or expired recovery credential restored again

Partly fixed. Its end reaches the twin, and a site that has forgotten a change to its recovery credentials ends them, unless its marks went back too and the twin never heard.

## How it showed

A recovery credential was revoked, or ran out. Its site then started on older disks, or was replaced, and became healthy. The credential restored backups again.

## Cause

The revocation, the used time and the spending of a token were logged at the issuing site alone. The twin copied a record only when it restarted, never heard of its end, and handed the live copy back.

## Fix

Three rules, since the twin may be away throughout:

| The site comes back with | What keeps the credential ended |
| --- | --- |
| Old disks | The log counts the changes to the site's recovery credentials, and each node keeps that count outside its data folder. A node that finds the log behind has it end them all. |
| Images of whole machines | The leader copies each change to the twin, and the comparison merges it back. |
| Nothing | A record of its own that the site learns from anywhere but the request that issues it is stored as expired. |

With images of whole machines, and a twin that never heard, nothing is left that knows. That is the limit which erasures have too, and `TestKnownBug_A4_*` shows it.

## Test

`TestR16_ARecoveryCredentialThatHasEndedStaysSo` in `node`: each of the three, for an expiry and a revocation. All six fail without the fix.

## Cost

- A good recovery credential ends early if its site is replaced, or goes back by more than a few seconds. A plain restart does not end it.
- While one runs, each node of cell 0 syncs a small file every 10 seconds.
- The registry's commands have version 2.

## What was rejected

- Ending them at every start of the cell. It needs no mark, but a power cut in the middle of a recovery would stop every server's restore.
- Leaving live records out of the comparison, and copying only revocations. Old disks would still give used time back, and forget what was revoked during an outage.
