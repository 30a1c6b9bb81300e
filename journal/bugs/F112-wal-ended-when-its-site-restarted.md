# F112: A restart of the parking site was taken for the end of the WAL

Fixed. It needs a new client.

**Found by** a tester of the clients (a model).

**How it showed.** A recovery with `--parked` was replaying east's parked segments when east stopped. `wal-fetch` exited 4, which makes the server go live.

**Cause.** A site that does not answer is passed over, since a recovery from the other alone must be able to finish.

**Fix.** With `--parked` and a site away, the archive ends only right after a segment that is in reach. A request beyond that shows that the absent site gave the last one, and exits 5. A site that is silent before its first parked segment still cannot be told from one that has none.

**Cost.** A recovery whose site is gone for good must go on without `--parked`.

**Tests.** `TestQ4_ASiteThatGoesInTheMiddleOfItsParkedWALDoesNotEndIt`.
