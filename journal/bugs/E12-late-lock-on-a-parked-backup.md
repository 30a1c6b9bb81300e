# E12: A policy was late to lock a parked backup

Fixed.

**Found by** a tester of parking (a model).

**How it showed.** The day's first backup was committed after a newer one, and had no lock 70 seconds later. An erasure was still refused.

**Cause.** A leader planned a source again only when its newest backup changed, or after an hour.

**Fix.** The catalog announces each backup that is filed before another, and the leader then forgets its plans.

**Cost.** The next pass plans all of the cell's sources, as it does once an hour anyway.

**Tests.** `TestR17_APolicyLocksAParkedBackupThatIsCommittedAfterANewerOne`.
