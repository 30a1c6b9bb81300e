# Q3: One site took two contents under a name, if either was parked

Fixed. A parked name is taken, at both sites. [F40](F40-name-saved-in-two-cells.md) has the race with `cell add`.

**Found by** testers of the core and of outages (models).

**How it showed.** Racing clients each parked other bytes under one name. And just after a cut, a plain `--once` saved other bytes under a name that was still parked.

**Cause.** Parking looked at the name and then logged no condition. A search left parked backups out unless its caller asked for them, and this caller did not.

**Fix.** A search includes them unless told not to. At level 3 the log's condition covers the parked backups, parking carries it, and the twin is asked for the name among its own parked ones. All ways in now pass [one admission](../admission.md).

**A bug of the fix.** The twin was at first asked after the name was reserved. A repeat then waited five minutes for a parked backup whose commit waited for that reservation. A tester of the fix (a model) found it, and the twin is now asked first. By reading, a commit that reserves the name just before a cut, in which the twin parks it, can still wait so.

**Cost.** A `--once` commit crosses the link once more. The same bytes exit 5 while their name is parked, where they used to be saved a second time.

**Tests.** `TestQ3_*` in `internal/node/tests/parkednames`. The race's test first passed without the fix, since a delay of 200 ms did not bring the two commits together. They now wait for each other.
