# F336: A complete job ran in place of the nightly one, and a policy expired every good backup

Fixed in 0.8.0. 0.7.0 fixed the loss for one schedule, and not the missed alarm. 0.6.0 has both.

**Found by** a tester of the fixes (a model), with a script.

**How it showed.** A source changed 0.5% a day. It had a daily quick job and a nightly one that left out 1%. On each seventh day a complete job ran in place of the nightly one. An attack on 40% got no mark, `last-normal` gave the encrypted files, and a policy expired every good backup. One complete backup with a quick one after it is enough to miss the alarm.

**Cause.** The next nightly backup is compared with the complete one and takes its habit, which starts at 20% and fades only once a week. The note of [F332](F332-nightly-job-took-a-weekly-habit.md) has the nightly job's habit, but `widerChurn` reads it only if no quick backup lies between the two.

**The fix in 0.7.0.** As in [F330](F330-new-exclude-let-the-last-good-backup-expire.md), the nightly backup carries the noted habit on in `churn.narrowed`. One that is far above it is suspect, so policies keep it and the backup before it for 30 days. The note includes the habit that was carried, so that it lasts from week to week. No alarm changes.
On the real programs, the tester's script now finds the last good backup kept (one run). No tester has tried to break the fix, and it was not run on random schedules.

**What that left open.** There is still no alarm, so `last-normal` gives the encrypted files, and the good backup expires if nobody notices for 30 days.
By the code, the good backup can still expire at once if the complete job runs twice in a row, which loses the note, or if that job is the first to see the attack while its own habit is high.

**Weighed, and not built.** Raising the alarm by the noted habit. Each earlier change to the alarm's habits had caused a false one somewhere.

**Cost.** A few bytes in those records. Two backups stay for 30 days after each suspect one.


**After the fix,** a tester (a model) showed on real programs that the last good backup still expires if the complete job runs twice with only a quick one between. No fix was tried for that. On 47 random schedules without an attack, the fix kept no more backups and raised no alarm.

**The fix in 0.8.0.** A job is [compared only with itself](../lines.md), so the complete one changes nothing for the nightly one, however often it runs and whichever sees the attack first.

**Tests.** Those that begin `TestF336_`.
