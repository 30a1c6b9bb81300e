# T11: A site that had started alone gave no report

Fixed. Such a site answers the question about locks.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** With east lost and west restarted, `report` exited 5 if any backup had a lock, and the dashboard had no figures. 0.4.0 gave both. No release had this.

**Cause.** The call that the fix of T3 added was not among those that a cell serves before it has reached its twin.

**Fix.** It is now.

**Test.** `TestASiteThatHasStartedAloneStillReports`.

**Cost.** None.
