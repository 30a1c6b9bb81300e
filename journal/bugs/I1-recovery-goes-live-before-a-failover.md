# I1: A PostgreSQL recovery went live before a failover

Fixed.

**Found by** testers of the client and of the connectors (models).

**How it showed.** After a standby had been promoted, the recipe for "all that was archived" went live with 100 of 3,120 rows. A gap that was followed by two timelines also passed for the end.

**Cause.** `wal-fetch` counted a later timeline only if that began after the missing segment, and descended directly. A promoted standby begins inside that very segment. Its `.partial` file was passed over too.

**Fix.** It reads whole history files, and turns their positions into segments. A descendant with segments, or a `.partial` file, stops the recovery with the timeline's number. `--end-at-branch` ends there, after replaying the partial segment.

| Option | Verdict |
| --- | --- |
| `recovery_target_timeline = latest` | A second try to a later moment would stop at the first one's moment, with no error. |
| Stop only at a branch in the missing segment | A standby that lagged branches earlier, and all of its work would be dropped. |
| Stop at every descendant | By reading PostgreSQL 15's prefetching, it asks for the next segment before it has reached a target in the last one. Second tries would stop for no reason. Not run. |
| **Pass over only an earlier fork that a recovery's target made** | Chosen. The history file gives that reason. Such a timeline has thrown away what this recovery has already replayed. |

**Cost.** A trial copy that recovered everything and then archived looks like a failover, so later recoveries need the flag until its segments expire.

A server that was recovered to a moment may have gone live, so a recovery of everything must not pass over that fork either. `wal-fetch` cannot see whether there is a target, so that recipe gives `--all`.

**A mistake in the first fix.** `--all` stopped only for descendants. A tester of the fix (a model) started from the base backup of an abandoned first try, and went live without the second try's timeline.
It now stops for any later timeline with segments, as `TestI1_ARecoveryOfEverythingStopsForASisterTimeline` shows.

**Tests.** `TestI1_ThePostgreSQLRecipeDoesNotGoLiveBeforeAFailover` runs the printed recipe over two real failovers, and `TestI1_ARecoveryOfEverythingStopsForAServerThatWasRecoveredToAMoment` over such a fork. `TestI1_TheEndIsToldFromAGapAndFromABranch` has the other shapes.
