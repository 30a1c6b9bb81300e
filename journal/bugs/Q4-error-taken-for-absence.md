# Q4: A parked WAL segment was said not to exist

Fixed. Only a site that does not answer at all is passed over.

**Found by** a tester of the core (a model).

**How it showed.** East had parked segments, and three of its nodes stopped. `wal-fetch` at west exited 4, which ends a recovery.

**Cause.** The search among parked backups took any passing error for a site that is away.

**Fix.** After such an error the client looks whether the site still takes connections. If it does, the command exits 5.

**Cost.** A site that is half gone holds up the end of a recovery, until its other nodes are stopped or the missing ones return. The message says so.

**Test.** `TestQ4_ASiteThatCannotReadAParkedNameDoesNotDenyIt`.
