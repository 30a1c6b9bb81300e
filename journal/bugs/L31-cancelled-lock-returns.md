# L31: A cancelled lock returns with the twin's disks

Open. The only fix would drop a lock that may have been acknowledged.

**Who found it.** A developer who attacked fixes that others had written.

**How it shows.** The twin logs a lock and goes back to old disks, so the home cancels it, and `list` shows no lock. The twin's own disks return, and both sites take the lock up.
If the backup was erased meanwhile, the twin [holds it back](D1-last-guard-for-locks.md) and raises the alarm.

**Why it stays.** The same disks arise in another way: the lock is acknowledged, the home goes back to the middle of it and the twin to before it, the home cancels it, and the twin's disks from that middle return.
Nothing on them tells the two apart, and in the second the lock must hold. To keep a lock loses no data.

**Test.** `TestKnownBug_L31_ACancelledLockReturnsWithTheTwinsDisks` in `olddisks`.
