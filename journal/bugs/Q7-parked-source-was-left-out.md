# Q7: `recover` and the report left out a source that was only parked

Fixed. The recovery fails for it and names its parked backup, and the report lists it as missed.

**Found by** a tester of parking (a model).

**How it showed.** A recovery of `web-*` said "1 of 1 source came back", and exited 0, while web-2 had only a parked backup.

**Cause.** Both found their sources in the listing of saved backups.

**Fix.** Both read the parked listings of both sites too. A recovery still chooses no parked backup by itself, as `latest` does not.

**Cost.** One more listing at each site for each pattern.

**Test.** `TestQ7_ASourceThatIsOnlyParkedIsNamedByARecoveryAndTheReport`.
