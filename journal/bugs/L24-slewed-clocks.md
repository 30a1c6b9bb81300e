# L24: Clocks that were slewed fast shortened locks and leases

Fixed. The countdown runs on the slower of the monotonic and the raw clock, and a lease is honoured for a quarter longer.

**Who found it.** The review of 0.4.0.

**How it showed.** By reading: a time service speeds `CLOCK_MONOTONIC` up with the wall clock, by up to a tenth, so date and countdown gained together.

**Cause.** Ticks were measured with package time alone, and the leader held a lease only 5% longer than the client.

**Fix.** A tick counts the lesser of that interval and the one by `CLOCK_MONOTONIC_RAW`. A lease is held for 5 s against the client's 4, which covers a tenth of slew each way.

**Tests.** `TestR13_ClocksThatAreSlewedFastEndNoLockEarly`, with a stand-in for the raw clock, and `TestR15_AnErasureOutlastsALeaseThoughTheClocksAreSlewedApart`. No real clock was slewed.

**Cost.** An erasure that meets a paused restore or a new leader waits 0.8 s longer. On a machine whose crystal is slow by 50 parts in a million, a seven-year lock ends three hours late.

**What it uncovered.** With the longer lease, `TestR16_ARolledBackCellHeedsATwinThatHasNoLeader` failed 47 times of 60. A lock was the last entry of an idle cell's log, and a commit index reaches the disk only with the next entry.
So after a power cut, nodes without a leader did not tell their twin of the lock. Every change to a backup now wakes the leader to tick, at most ten times a second. The test is unchanged.

**Attacked.** By reading: a tick counts no more than either clock, and a new leader starts from its own reading. No real clock was slewed.
