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

**Why a fix needs a new phase.** A removal has three steps that bear on answers: the home logs its intent, the twin its decision, and the home the outcome. From then on the home gives exit 4.
Cut the link in two runs: in one before the twin's reply arrives, and in the other just after. The twin's log, its memory and all that it can hear are the same in both, so it acts the same.

| In the run where | The twin must |
| --- | --- |
| The reply was lost | List the backup, since the loss of its disks cancels the removal. What it lists as `unconfirmed`, it must restore. |
| The reply arrived | Not restore it, since the home has given exit 4, after which nothing restores a backup. |

No rule at the twin meets both. A client that checks with the home does not help, since it may reach only the twin. So the home must withhold exit 4 until the twin has confirmed the outcome, which is a fourth step.

**Left to try.** That step. It has not been built, and it changes three stored things:

- The twin's logged decision must keep the record, the key and the roots for cleanup. A further command removes them.
- The marks must count those commands, and not decisions. Otherwise the twin's disks from between the two restore a backup whose erasure was acknowledged.
- The home's tombstone needs a state that gives exit 5, which lasts until the twin is back or replaced.

Images of whole machines from the longer wait would then restore erased backups, as in [X1](bug-X1-whole-machines-go-back.md).

**Test.** `TestKnownBug_L42_TheTwinListsARemovalInDoubtAndCannotRestoreIt` in `changes`.
