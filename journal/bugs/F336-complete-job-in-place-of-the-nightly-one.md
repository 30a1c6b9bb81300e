# F336: A complete job ran in place of the nightly one, and a policy expired every good backup

Open. It is a loss, and 0.6.0 has it too.

**Found by** a tester of the fixes (a model), with a script.

**How it showed.** A source changed 0.5% a day. It had a daily quick job and a nightly one that left out 1%. On each seventh day a complete job ran in place of the nightly one. An attack on 40% got no mark, `last-normal` gave the encrypted files, and a policy expired every good backup. One complete backup with a quick one after it is enough to miss the alarm.

**Cause.** The next nightly backup is compared with the complete one and takes its habit, which starts at 20% and fades only once a week. The note of [F332](F332-nightly-job-took-a-weekly-habit.md) has the nightly job's habit, but `widerChurn` reads it only if no quick backup lies between the two.

**Tests.** `TestKnownBug_F336_TheLastGoodBackupExpiresIfACompleteJobRunsInPlaceOfTheNightlyOne` and `TestKnownBug_F336_ANightlyJobTakesTheHabitOfACompleteOneThatRanInItsPlace`.
