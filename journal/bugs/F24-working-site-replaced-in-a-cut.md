# F24: In a cut, a working site could be replaced

Partly fixed. Noticing two clusters needs format level 3.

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

**Cell 0 alone.** If each site replaced only the other's cell 0, the other cells would merge the two maps after the cut, and by reading one pair would be retired. That is open. Asking for `--accept-loss` while the site's other cells are silent too was tried and undone, since it refused sound replacements that two older tests demand. `TestKnownBug_F24_CellZeroIsReplacedBehindACutThatHidesItsWholeSite` shows that the command is accepted, but not what follows.

**Cost.** The command waits for silent nodes once more, for up to ten seconds. After a replacement each node of cell 0 dials the old addresses every 30 seconds, for good.

**Tests.** `TestR8_AClientThatReachesASiteBehindACutDoesNotCallItLost` and `TestR8_TwoSitesThatHaveReplacedEachOtherSaySoAndEraseNothing`.
