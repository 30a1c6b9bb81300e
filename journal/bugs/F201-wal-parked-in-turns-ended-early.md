# F201: WAL that both sites had parked in turn ended early

Fixed. It needs a new client.

**Found by** a tester of the fixes to policies (a model).

**How it showed.** A recovery with `--parked` had replayed a segment of east's and then one of west's, when east stopped. The next was east's, and `wal-fetch` exited 4.

**Cause.** [F112](F112-wal-ended-when-its-site-restarted.md) looked only at the last segment before the missing one.

**Fix.** With a site away, it exits 5 if the last hole in the WAL that is in reach ends at a segment which is parked, or once was. A site whose first parked segment is yet to come leaves no such trace.

**Cost.** If that site is gone for good, a recovery from a later base backup needs `--end-at-branch` beside `--parked`.

**Tests.** `TestQ4_ASiteThatGoesDoesNotEndWALThatBothSitesParkedInTurn`.
