# A4: A revoked or expired recovery credential restored again

Fixed in 0.6.0 by [N14](N14-credentials-end-with-a-life.md), which takes the option that this page rejects. The rest of the page describes 0.5.0.

**Who found it.** The review of 0.4.0.

## How it showed

A recovery credential was revoked, or ran out. Its site then started on older disks, or was replaced, and became healthy. The credential restored backups again.

## Cause

The revocation, the used time and the spending of a token were logged at the issuing site alone. The twin copied a record only when it restarted, never heard of its end, and handed the live copy back.

## Fix

Three rules, since the twin may be away throughout:

| The site comes back with | What keeps the credential ended |
| --- | --- |
| Old disks | The log counts the changes to the site's recovery credentials, and each node keeps that count outside its data folder. A node that finds the log behind has it end all that the nodes [cannot put back](A25-recovery-credential-ends-early.md). |
| Images of whole machines | The leader copies each change to the twin, and the comparison merges it back. |
| Nothing | A record of its own that the site learns from anywhere but the request that issues it is stored as expired. |

With images of whole machines, and a twin that never heard, nothing is left that knows. That is the limit which erasures have too, and `TestKnownBug_A4_*` (removed) shows it.

**Why no fix keeps both promises.** Take two pasts. In one, the site loses power at some moment and starts again. In the other its machines are copied at that moment, the credential is revoked while the twin is out of reach, and the copies are started.
Every disk and every clock that is left, at both sites, is the same in both. The manual promises that the credential works after the first, since it "stands still while that site is off", and a power cut in mid-recovery must not stop every restore.
So it works after the second. Ending it only at a start without the twin mends less and costs the same, since that is the day for which these credentials exist. Its holder is the one party that knows, and cannot be asked.
The gap is bounded by the credential's life, of 7 days at most. An ordinary `revoke` of the name, once both sites are up, ends it for good.

**Attacked.** By reading: a node without a mark as leader, a count that catches up with a mark, a repeat of the issue, and a twin that is replaced. Each is caught by one of the three rules. Both scripts passed three times.

## Test

`TestR16_ARecoveryCredentialThatHasEndedStaysSo` in `node`: each of the three, for an expiry and a revocation. All six fail without the fix.

## Cost

- A good recovery credential ends early if its site is replaced. A plain restart does not end it, nor do old disks since [A25](A25-recovery-credential-ends-early.md).
- While one runs, each node of cell 0 syncs a small file every 10 seconds.
- The registry's commands have version 2.

## What was rejected

- Ending them at every start of the cell. It needs no mark, but a power cut in the middle of a recovery would stop every server's restore.
- Leaving live records out of the comparison, and copying only revocations. Old disks would still give used time back, and forget what was revoked during an outage.

**Since 0.6.0.** What is marked as removed went with the code that it tested. The tests of [N14](N14-credentials-end-with-a-life.md) cover this now.
