# N3: A clone's WAL replaced the real server's

Fixed. The recipe archives with `--once`, and its recovery stops at a name with two contents.

**Found by** a tester of 0.5.0 (a model), who started from public reports of faults.

**How it showed.** A copy of a server started with the same settings, and archived 2 rows under the names of the real one's 4. The recovered server took writes with the clone's rows, and no error. A lock on the real segments made no difference.

**Cause.** A name meant nothing to the servers, and `cat --by-name` took the newest backup that had it.

**Fix.** `backup --once` is judged at the commit: see [Saving a name once](../saving-a-name-once.md). `wal-fetch` and `cat --once` compare all backups of the name, those of earlier releases too, and exit 3 if they differ.

**Tests.** `internal/node/tests/once`, `TestR22_NamesThatEarlierReleasesStoredAreTaken` on a store that 0.4.0 and 0.5.0 wrote, and `TestThePostgreSQLRecipeStopsAtAClonesWALAndAtAGap`.

**Cost.** A commit with `--once` at the first site crosses the link once more. Every stream's commit writes one more row.
