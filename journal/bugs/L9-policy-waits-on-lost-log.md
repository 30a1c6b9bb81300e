# L9: A waiting policy never started after a rebuild

Fixed. A change whose countdown was in a lost log starts its delay again.

**Who found it.** The review of 0.4.0.

**How it showed.** After the first site came back on empty disks, `policy list` showed a date in the past, and a backup that the policy should have locked was erased.

**Cause.** The change counted from a tick of the lost log, and waited until the new log had as many.

**Fix.** `catalog.Passed` tells whether the start lies on this log: by the nanosecond of run time at that tick, or, for a tick that is no longer remembered, by its not being ahead. If not, the leader writes a new start and date into the map.

**Tests.** `TestR17_AChangeThatWaitedOnALostLogTakesEffectAfterAnotherDelay`, `TestAMomentOfAnotherLogHasNotPassed`.

**Cost.** Such a change waits for up to two delays. If a much longer, earlier log comes back in place of the one that timed the change, only the date holds the change back.

**Attacked.** By reading, for a lost log that is shorter than the new one, longer, or past the ticks that are remembered. Nothing was found beyond the cost above.
