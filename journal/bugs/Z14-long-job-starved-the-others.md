# Z14: A long job starved the others, and a moved window started a run outside it

Fixed.

**Found by** a tester who read public reports of other backup tools (a model).

**How it showed.** A laptop was switched off each day before its long job ended. That job went first at each start, so a small one was never saved. And a window that was moved at ten in the morning started a run within minutes.

**Cause.** An interrupted run left no mark, and ties went by name. The new window's last opening passed for a missed night.

**Fix.** The agent stores when each run began, and takes the job that has waited longest. That alone was not enough: a requested run is due at once, and a catch-up only minutes later. So an interrupted job also waits for those that are about to catch up.
A job owes no run that closed before the machine got its schedule, unless it had missed one under the old schedule.

**What is left.** Jobs still run one at a time, so one that runs for days without a break delays the others. The report shows those as missed.

**Tests.** `TestZ14_*` and `TestMovingAWindowForgivesNoMissedNight`.
