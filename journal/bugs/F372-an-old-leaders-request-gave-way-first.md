# F372: A request made under a leader of 0.6.0 gave way first

Fixed. It came with the fix of F382, and is in no release.

**Found by** a tester of that fix (a model).

**How it showed.** Before `upgrade finish`, with 256 requests on record, a site went back to 0.6.0 and forward again. `approval grant` exited 4 for a request that was seconds old.

**Cause.** 0.6.0 records no run time, and a record without one counted as the oldest.

**Fix.** The oldest record with a run time and the oldest without one are compared by their dates (`ledger.oldest`).

**Options.** The date alone would bring F382 back while most records are from 0.6.0. So one of those that is dated in the future still gives way first.

**Cost.** None.

**Test.** `TestF372_ARequestWithoutARunTimeGivesWayByItsDate`.
