# L21: A redaction exited 3 for a hold that had been released

Fixed. A redaction, and a case's search, wait until the cell has logged the map's holds on sources.

**Who found it.** The review of 0.4.0.

**How it showed.** Simulation seed 400371. A home on old disks refused a redaction for good, 150 ms before it took up the release.

**Cause.** `Protection` judged by the cell's copy of the holds, and ignored its revision. An erasure already waited.

**Fix.** It waits for up to 10 seconds, and then fails as unavailable.

**Test.** `TestARedactionIsNotJudgedByHoldsThatTheMapHasReplaced` in `twin`.

**Cost.** None.

**Attacked.** By reading only. Nothing came of it.
