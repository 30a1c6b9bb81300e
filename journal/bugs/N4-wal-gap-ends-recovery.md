# N4: A gap in the WAL passed for its end

Fixed. A recovery stops if a segment is missing and later WAL is stored.

**Found by** a tester of 0.5.0 (a model), who started from public reports of faults.

**How it showed.** With one segment in the middle erased, the recovered server took writes with 1 row of 4. The manual even advised dropping the recovery's target when it was not reached.

**Cause.** The recipe told PostgreSQL that the WAL had ended whenever a name was not found.

**Fix.** `lockvault wal-fetch` reads the names of all the source's backups when a segment is missing. It exits 4 only if none is a later one of that timeline, and no timeline left that one later. It then looks for the segment once more, since a running server may have archived both meanwhile.

**Options that lost.** Probing the next few names misses a long gap. An index in the order of the names would put their order in the log. A pipeline of `list` and `grep` in the recipe would pass over names that cannot be read.

**What no check can see.** Segments that are erased from the very end look like segments that were never archived.

**A further find (N4a).** With a credential that reads every source, a misspelt `--source` gave exit 4, so the server would go live on its base backup alone. A source that holds no segment now exits 1. Test: `TestASourceWithoutWALIsNoArchiveThatHasEnded`.

**Another (N4b).** An erased `.history` file made `recovery_target_timeline = latest` go live on the abandoned timeline, with 7 rows in place of 10. To stop at every missing one was no fix: the file expires lawfully while its timeline goes on, and every later recovery asks for it. It is now a gap only while the stored WAL of an earlier timeline begins at or before that of a timeline which the file hides. That also covers a trial's timeline that has expired between two others. Test: `TestAnErasedHistoryFileDoesNotHideItsTimeline`.

`wal-fetch` is not told why PostgreSQL asks, or from which base backup. So it also stops some recoveries that would have been right, as when two timelines were archived side by side and the later one's history has expired. The manual gives the way on.

**Tests.** `TestI1_TheEndIsToldFromAGapAndFromABranch`, `TestAGapInTheWALIsNotItsEnd` and `TestThePostgreSQLRecipeStopsAtAClonesWALAndAtAGap`.

**Cost.** The end of a recovery opens every manifest of the source, once for each missing file that it asks for. A base backup that is older than the WAL now starts only without `recovery.signal`.
