# F380: A backup that is parked at a site out of reach is said not to exist

Open. No fix has been tried.

**Found by** a developer who read the manual against the programs (a model).

**How it shows.** West parks a backup during a cut, and then stops. `restore` and `hold` with the backup's whole ID exit 4, "no such backup", although it exists and is committed later. That was seen on real processes.

**Cause.** East has neither a record nor a tombstone, and answers as for any unknown ID. The ID names west as its home, so east could say that it cannot tell, with exit 5.

**Cost of a fix.** While a site is away, a mistyped ID or that of a failed backup could exit 5 too.

**Test.** `TestKnownBug_F380_ABackupThatIsParkedOutOfReachIsSaidNotToExist`.
