# F183: A revocation on both sides of a cut sent all of a machine's parked backups to an officer

Fixed. It needs format level 3 and a new client.

**Found by** a tester of the fix of [H6](H6-revoked-machine-parks.md) (a model), with a script.

**How it showed.** A machine parked a backup with a lock, and was then revoked without `--site`. The backup was never committed, and one officer could erase it.

**Cause.** The client revokes at each site by itself. Each half spares what its own site has parked, and two revocations together spare only what both do, which was nothing.

**Fix.** The client gives both halves one random number. Two that share it spare what either does.

**The option that was dropped.** Passing the first site's list to the second spares only the first site's backups.

**Cost.** Eight bytes in such a revocation.

**Tests.** `TestF183_ARevocationThatGoesToBothSidesOfACutSparesWhatEachHadParked`.
