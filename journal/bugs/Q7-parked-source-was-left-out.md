# Q7: `recover` and the report left out a source that was only parked

Fixed. The recovery fails for it and names its parked backup, and the report lists it as missed.

**Found by** a tester of parking (a model).

**How it showed.** A recovery of `web-*` said "1 of 1 source came back", and exited 0, while web-2 had only a parked backup.

**Cause.** Both found their sources in the listing of saved backups.

**Fix.** Both read the parked listings too, of both sites unless the report is given `--site`. A recovery says so if a site cannot list them. A recovery still chooses no parked backup by itself, as `latest` does not.

**What failed.** The first fix listed the saved backups first. A tester of the fix (a model) saw a recovery name 45 of 60 sources just after a cut, since the others were committed between the two listings.

**Cost.** One more listing at each site for each pattern. A site that answers and has no leader delays the recovery's start by about ten seconds.

**Test.** `TestQ7_*` in `internal/node/tests/away`. The order of the listings has a test only for the report.
