# F62: Fast clocks in another history passed the last guard of a lock

Fixed at format level 3.

**Found by** a tester of the core (a model), by reading. A test on whole nodes then showed it.

**How it showed.** A backup was locked for nine minutes. Both sites went back to images from before the lock, and erased the backup while their clocks ran ten minutes fast. West then got its own disks again, and destroyed the locked backup. An expiry passed an extended keep in the same way.

**Cause.** `guard.go:cleared` took the date of the other history's erasure as proof that the lock had ended. It was the one place where a date ended a lock without its countdown.

**Fix.** A lock or keep that is later than the one that the tombstone names stands for as long as its countdown runs. A lawful removal names the latest lock, so old disks still follow it. Dropping the dates altogether was considered, but tombstones of 0.4.0 name no lock, and those of 0.6.0 name no keep.

**Cost.** If such a lock has truly ended while its disks were off, the backup is held back too. An officer must then reinstate it and erase it again.

**Tests.** `TestF62_FastClocksInAnotherHistoryDoNotPassTheLastGuardOfALock` and `...OfAKeep`. Both fail without the fix.
