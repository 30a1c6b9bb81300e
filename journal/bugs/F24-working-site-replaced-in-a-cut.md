# F24: In a cut, a working site could be replaced

Fixed by the [tiebreaker](../tiebreaker.md), from format level 4. The guards below remain for `--without-tiebreaker` and for level 3.

**Found by** a tester of the operator's tools (a model).

**How it showed.** East took a hold during a cut. `site replace east` exited 0 on a machine that reached both sites, and the held backup could then be erased. Each site could also replace the other, which left two healthy clusters of one identity.

**Cause.** Only the survivor asked whether the old site works, across the link that was cut.

**Fix.** `site replace` and `cell replace` first ask the old nodes themselves, even under `--site` (`Client.ConfirmLost`). They refuse if a cell works. If it is no whole copy but has parked backups or lone holds, they need `--accept-loss`.

**Two clusters.** If the cut hides the old site from the command too, nothing can tell it from a destroyed one, so each site can still be made to replace the other. The map now keeps the addresses of the replaced cell 0, and each node of the present cell 0 asks them for their maps, without merging them (`settings/split.go`).
If one has dropped this side's cell 0, `status` says so, and cell 0 confirms no map for a removal. An erasure would otherwise be acknowledged while the other cluster restored the backup.

| Option | Verdict |
| --- | --- |
| Let one side win, and retire the other | It would drop acknowledged backups. |
| Refuse backups too | Each side has two sound sites. Refusing would only leave machines without a backup. |
| Remember the other cluster once it falls silent | The operator would need another command. So a second cut hides it again, as the first did. |

**What failed.** At first only the replaced nodes were asked. A tester (a model) stopped just those, and this cluster acknowledged an erasure that the other's new site went on restoring. A node now also asks the new nodes in the rival's map, until it restarts.

**The 30 s after the link returns.** Until the next round of questions, both clusters still erased. Now each erasure, redaction and batch of a policy's expiries asks the replaced nodes itself (`ConfirmForRemoval`). Nodes that take over a second to answer count as cut off until a regular round hears them.
Asking in every confirmation of the map was rejected: each cell asks for one every few seconds, and counts a slow one as time apart.
Where the old addresses swallow traffic, each such removal takes a second more, for good: a tester (a model) measured 1.1 s for an S3 PUT that overwrites, against 0.2 s. `TestR8_TwoClustersEraseNothingJustAfterTheLinkReturns` fails without the fix.

**The limit of the flag.** Without the tiebreaker, a second cluster that needs over a second for a handshake and an answer is missed until the next regular round, up to 30 s later (`TestKnownBug_F24_WithoutTheTiebreakerASecondClusterThatIsSlowToAnswerIsMissedJustAfterTheLinkReturns`).
A longer wait only moves that bound, since a destroyed site is as silent as a slow one. The regular round's ten seconds would be added to every erasure and S3 delete for good, and are all the time that an erasure has before it is refused.

**Cell 0 alone.** If each site replaced only the other's cell 0, the other cells would merge the two maps after the cut, and by reading one pair would be retired.
So the first site replaces the second's cell 0 only if another cell there answers (`reshape/rival.go`). In a cut between the sites, only the second can go on. A crosswise cut is [F268](F268-both-cells-zero-replaced-in-a-crosswise-cut.md).

An earlier guard asked for the *old* site's other cells, and was undone: it refused both sides, and two older tests demanded one side each. Together those two demanded the fault, since neither side can tell its test from a cut. One of them now expects the refusal.

**Cost.** The command waits for silent nodes once more, for up to ten seconds. After a replacement each node of cell 0 dials the old addresses every 30 seconds, for good.
While all of the second site is silent, its cell 0 is replaced only with the whole site, or with `--accept-loss`. 0.6.0 accepted that.

**Tests.** `TestF24_InACutOnlyOneSiteCanReplaceTheOther`. These now pass the flag, since nothing else leaves two clusters: `TestR8_InACutOnlyOneSiteCanReplaceTheOthersCellZero` and those named `TestR8_Two`. `TestR8_AClientThatReachesASiteBehindACutDoesNotCallItLost` checks the command's own questions.
