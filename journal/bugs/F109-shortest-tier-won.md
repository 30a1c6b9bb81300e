# F109: Beside a lock that fast clocks had dated, a policy's shortest tier won

Fixed.

**Found by** a tester (a model), by reading.

**How it showed.** A backup had a short lock with a date far ahead. The policy gave it the daily tier's lock, and the yearly one only at a later plan.

**Cause.** The tiers were compared by date, and each had been given the same one.

**Fix.** They are compared by length.

**Cost.** None.

**Tests.** `TestR17_BesideALockThatFastClocksDatedTheLongestTierWins`.
