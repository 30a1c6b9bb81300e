# L38: Under fast clocks, a short lock took the place of a policy's longer one

Fixed. A policy's lock is owed if it ends later by date or by countdown.

**Who found it.** A tester of the core.

**How it showed.** All clocks were ten minutes fast, and a backup was locked for two seconds. A policy that locks for five minutes from the commit then never locked it, and `erase` exited 0 after 46 s.

**Cause.** Only dates were compared, and the short lock had the later one. With a jump of under a year, a policy's lock could end early by as much.

**Fix.** `lacks` also compares the ends of the two countdowns. Where the backup's own lock has the later date and the shorter countdown, the policy's is dated a millisecond after it, so that it is a change like any other.

**Test.** `TestR13_AShortLockUnderFastClocksDoesNotStandInForAPolicys`, which fails without the fix.

**Cost.** None.
