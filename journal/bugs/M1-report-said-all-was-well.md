# M1 to M4: the report said that all was well

Fixed. 0.7.0 has them. M2 and M4 show as "not known" until format level 4.

**Found by** testers (models), from other tools' public bug reports and from the manual's caveats.

| | How it showed | Fix |
| --- | --- | --- |
| M1 | A dump from cron failed every time, beside another backup of its source. | Each running line is judged. |
| M2 | A job was set, and its agent was never enabled, or had stopped before. | Each job is expected on every source that it covers. |
| M3 | A bucket got only deletes. Each marker counted as a backup, and an emptied bucket left the report. | Buckets are expected from the cluster's list. Records of level 4 flag a marker. Older ones cannot, so no version of 0 bytes counts. |
| M4 | The agent was killed in every run of one job, or lost its state after a failure. | The job has no backup, so it is missed whatever the agent says. |

**Cause.** Any backup stood for its whole source, and only an agent could say otherwise. [Judging the night](../judging-the-night.md) has the new design.

**The limit, and why it has no fix.** The cluster is not told cron's schedule. A weekly job that is run by hand on four days in a row leaves the same records as one that was made nightly and broke on the fifth.
One is well and the other is not, so any rule misjudges one of them, and the same holds for any number of days. The median of seven intervals draws the line at four.

**Tests.** `TestEachJobIsJudgedByWhatWasSavedInTheWindow` has a row for each, and `TestM3_ABucketThatGetsOnlyDeletesIsMissed` runs on real nodes at levels 3 and 4.
That table replaces the report's tests of N63, N63a, I12, F141 and V12, whose backups named no job. Each of their cases is a row, under the same ID.
