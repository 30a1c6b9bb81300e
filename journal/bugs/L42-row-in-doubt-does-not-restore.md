# L42: The twin lists a backup whose removal is in doubt, and cannot restore it

Open. It is the cost of [L32](L32-twin-omits-unsettled-removal.md)'s fix; the answer is exit 5, no data is lost, and a fix that was built served erased data.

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

**Tried.** That step, in about 60 lines. The twin's doubt kept the key and the manifest, restores read them, and the home's word ended the doubt before the key was destroyed. The home gave exit 5 until the twin had finished.
The twin then restored the row. To test it, the twin's disks were copied during the doubt, the erasure was finished and signed, and the twin started alone on the copies.

| The marks count | Its data folders go back | Its whole machines go back | Besides |
| --- | --- | --- | --- |
| Decisions, without the attempt | Nothing restores | Nothing restores | |
| Decisions | **The erased backup restores** | Not run | |
| Only removals that the twin has heard to be settled | Nothing restores | **The erased backup restores** | If the link fails just after the home has settled, the twin counts as behind, and lists nothing until it mends |

The last fault might be mended. The one before it cannot be: a twin that restores during the doubt does so from any image of that time, since nothing in the image tells it that the doubt has ended.
So any fix widens [X1](X1-whole-machines-go-back.md), from images made before the twin logs an erasure to all made during a cut of any length. That trades an exit 5 for erased data being served, and the attempt was dropped.

**Test.** `TestKnownBug_L42_TheTwinListsARemovalInDoubtAndCannotRestoreIt` in `doubt`.
