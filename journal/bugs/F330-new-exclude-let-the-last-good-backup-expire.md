# F330: After a large new exclude, a policy expired the last good backup

Fixed. 0.7.0 ended the loss, and 0.8.0 the missed alarm and the cost in space.

**Found by** a tester of the fixes (a model), with a script.

**How it showed.** Beside a quick job, the full job began to exclude a sixth of its files. Half of the rest was then encrypted. No backup was marked, and a policy expired the last good one at once.

**Cause.** A backup with further filters that is a tenth smaller than its predecessor is taken for a quick job's. It kept only the quick job's habit, which was 30%, and lost the full job's 1.4%.

**The fix in 0.7.0.** Such a backup carries the full job's habit on in `churn.narrowed`, and so do those after it, until the alarm's own habit is as low. One that is far above it is suspect: policies keep it and the backup before it for 30 days. No alarm changes.

A true quick job is not caught by this. The habit includes what the quick job replaces as a share of the whole, and is turned into a share of the smaller backup as if all changes lay there. That usually gives the quick job its own habit back, so the field is dropped at once.
In a throwaway model of 3,000 random schedules, none of 346,181 ordinary backups became suspect by this rule. The model added and deleted no files. A quick job that does much of that may be suspect each day, which keeps 30 days of such backups and no more.

**What that left open.** There is still no alarm, so `last-normal` gives the encrypted files, and the good backup expires if nobody notices for 30 days.
The more a job excludes, the higher the habit that it is given: ten times as high if a tenth is left. An attack below that is not caught.

**Weighed, and not built.** Raising the alarm by this habit. Each earlier change to the alarm's habits had caused a false one somewhere, and this habit does not include files that a quick job saves and that are gone by the next full backup. A false alarm holds `last-normal` back for 30 days, while a false suspicion only costs space.
Using the full job's habit as it is. It fades to nothing where a quick job sees each change first, so a busy quick job would keep each full backup for 30 days.

**Cost.** A few bytes in those records. Two backups stay for 30 days after each suspect one.
A tester (a model) met that with no attack and no new exclude (F337). A quick job saved spool files that were gone by the nightly backup, and a policy left 37 of 81 backups where it had left one. One of 64 random schedules showed it too.

**The fix in 0.8.0.** A job is [compared only with itself](../lines.md), and `churn.narrowed` is gone. The edited job's first backup is compared with a donor, and raises the alarm.

**Tests.** Those that begin `TestF330_`.
