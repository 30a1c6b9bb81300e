# F331: A guess at what other jobs had seen hid an attack, and raised false alarms

Fixed. It came from a fix of [F322](F322-full-backup-took-the-quick-habit.md), was never released, and is all at format level 3.

**Found by** a tester of the fixes (a model), with three scripts.

**How it showed.**
- With three jobs, 59% of a source that changed 1.4% a day was encrypted with no mark, and a policy expired the last good backup.
- With three jobs in another order, a steady 15% a day raised a false alarm every day from the 17th on.
- With eight quick backups a day, one day without them raised a false alarm.

**Cause.** A full backup guessed how much the backups since the last full one had seen first, from the series' habit and the size of its predecessor. That was too high if the predecessor was nearly full, and too low if it was only one of several.

**Fix.** It is counted. The backup is also compared with the last full one alone, and `between_bytes` and `between_files` are the habit of that comparison. They stay no higher than the series' habit, so that an attack which raised an alarm is not learnt.

**Cost.** A full backup after a quick one makes one more pass over the parts of the two trees that differ. That was not timed.
In a throwaway model of 3,000 random schedules, false alarms fell from 1,869 to 1,785, and no schedule had more. Each schedule ended with an attack on half of two of its three folders. Seven more were caught, and 30 fewer, where the guess had been below what the source replaces between two full backups.

**Tests.** `TestF331_AThirdJobHidesNoAttack`, `TestF331_ThreeJobsOnASteadySourceRaiseNoAlarm` and `TestF331_ADayWithoutAFrequentQuickJobRaisesNoAlarm`.
