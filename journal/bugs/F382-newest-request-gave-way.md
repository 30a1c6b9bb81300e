# F382: Under a slow clock, the newest request for approval gave way to the next

Fixed.

**Found by** a tester (a model), with the recorded check and then a script on real processes.

**How it showed.** The cluster had 256 requests, and its clocks were set back by ten minutes. `approval grant` exited 4 for a request that was a second old.

**Cause.** The oldest record gives way, and age went by the date.

**Fix.** It goes by the run time that [F402](F402-approval-outlives-its-week.md) put into the record.

**What failed.** At first ties went by the date. The run time moves in ticks of about 30 s, so a tester (a model) saw the script fail in 2 runs of 10. Each request now gets a run time just after the last one's.

**Options.** Used approvals could give way first. But a used one still covers the rest of a case's erasures, and the further tries of its request.

**Cost.** None.

**Tests.** `TestF382_TheOldestRequestGivesWayThoughAClockHasGoneBack` and `TestF382_RequestsOfOneTickGiveWayInTheirOrder`.
