# F332: A nightly job took the habit of a weekly one, and missed an attack

Fixed in 0.8.0. It came from a fix of [F322](F322-full-backup-took-the-quick-habit.md), and 0.7.0 has it if the complete job runs twice in a row.

**Found by** a tester of the fixes (a model), with a script.

**How it showed.** A source had a quick job, a nightly one that left out 1%, and a weekly complete one. It changed 0.5% a day. An attack on 40% got no mark, and `last-normal` gave the encrypted files.

**Cause.** A backup that is nearly as full as its predecessor takes over that one's wider habit, in case it is the same job with a new exclude. The weekly job's starts at 20% and fades only once a week.

**The fix in 0.7.0.** A backup notes the habit of a nearly full job that has run since its own. If the next backup leaves out a little too, it goes by that.
In the model of [F331](F331-share-between-full-backups-was-a-guess.md), four more attacks were caught, none fewer, and no schedule had more false alarms.

**What that left open.** The note is lost if the complete job runs twice in a row, and the nightly job then takes its habit as before. A tester (a model) showed it on the real programs in 5 of 5 runs: an attack on 36% got no mark, which the code from before that fix of F322 did give. The last good backup was kept in those runs. No fix was tried.
The note is also passed over if a quick backup follows the complete one, which is [F336](F336-complete-job-in-place-of-the-nightly-one.md).

**Weighed.** Capping the habit at the series' own. A nightly job whose changes lie in what the quick one leaves out would then raise a false alarm after each complete backup.

**Cost.** A few bytes in those records.

**The fix in 0.8.0.** A job is [compared only with itself](../lines.md).

**Tests.** `TestF332_ANightlyJobKeepsItsUsualChangePastARareFullerOne` and `TestF336_ACompleteJobHidesNoAttackFromTheNightlyOne`.
