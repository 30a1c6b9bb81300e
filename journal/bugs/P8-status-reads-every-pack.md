# P8: With one node down, a large cell's leader read every pack for each status

Fixed. A report reads at most 65,536 packs, and otherwise uses counts that the background audit leaves.

**Who found it.** The review of 0.4.0.

**How it showed.** With 46 million packs one report took 52 s and 2 GB, so `status` called the leader dead and the data unreadable.

**Cause.** To count the packs of a node that did not answer, the leader scanned the directory inside a call that gets 10 s.

**Fix.** The audit counts the packs on each set of six nodes, of which there are a few thousand at most. Both the number of degraded packs and the worst overlap follow from those, for whichever nodes are absent. A small directory is still counted at once.

**Test.** `TestLeadersReportDoesNotReadEveryPack`, which checks the figures too.

**Cost.** In a large cell the figures are as old as the last audit, which starts again whenever a member comes or goes. Before the first, every pack counts as degraded while a member is absent.

**Attacked.** Two limits of the same kind were proved, and now apply to each call. A retired node had 30 s for all its key slots, and then kept the shards of erased backups.
A list of lost or duplicate chunks had 5 s for all its parts, so its end never reached the other cells. See `TestR8_ARetiredNodeTakesAsLongAsItNeedsOverErasures` and `TestAListOfManyPartsIsAnnouncedToItsEnd`.
