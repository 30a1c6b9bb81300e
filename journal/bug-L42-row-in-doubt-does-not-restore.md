# L42: The twin lists a backup whose removal is in doubt, and cannot restore it

Open. It is the cost of [L32](bug-L32-twin-omits-unsettled-removal.md)'s fix; the answer is exit 5, and no data is lost.

**Who found it.** A developer, while fixing other bugs.

**How it shows.** The link fails after the twin has logged an erasure or an expiry. The twin lists the backup as `unconfirmed`, and the manual says that such a backup can be restored.
The home restores it until it has settled the removal. With `--site` for the twin, or with the home out of reach, the restore exits 5, as it did when the twin omitted the row.

**Cause.** The twin destroys its key as it decides.

**Why it stays.** A twin that has logged the decision can do one of four things until it hears from the home:

| It | Then |
| --- | --- |
| Omits the backup | The backup returns if the twin loses its disks. That is L32, a wrong answer. |
| Fails the listing | One removal in doubt stops `list` and `recover` at the site that is left after a disaster. |
| Lists it, and keeps the key and restores | Its disks from that moment restore the backup after the erasure has been acknowledged, and the marks do not show it, since they count the decision. It also restores after the home has answered exit 4. |
| Lists it, and restores nothing | This bug, which costs only time. |

**Left to try.** The third way can be made safe, so this is no proof that no fix exists. The marks must count settled removals, and a removal needs a third step, until which both sites keep the key and the home gives no exit 4.
That changes when keys are destroyed, and what a restarted cell adopts. It has not been built. Images of whole machines from the longer wait would then restore erased backups, as in [X1](bug-X1-whole-machines-go-back.md).

**Test.** `TestKnownBug_L42_TheTwinListsARemovalInDoubtAndCannotRestoreIt` in `changes`.
