# F149: A recovery went live at once if its source held another server's WAL

Fixed.

**Found by** a tester of the clients (a model), by reading.

**How it showed.** With a wrong `--source` whose segments were all earlier, `wal-fetch` said that the WAL ends. So it did for a base backup from before a `pg_upgrade`.

**Cause.** It went by the segments' names alone.

**Fix.** Before it says that, it compares the system identifier in the source's last segment with that of the data folder, in which PostgreSQL runs it. `--end-at-branch` skips the check. A clone has the same identifier, and is not told apart.

**Cost.** One more segment is read at the end of a recovery.

**Test.** `TestF149_ARecoveryDoesNotGoLiveOnAnotherServersEarlierWAL`.
