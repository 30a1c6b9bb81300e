# F47: A test of quotas let a lost decision cross the cut

Fixed. The fault was in the test.

**Found by** a run of CI on a busy machine, in `TestR18_AQuotaThatTheTwinDecidedAndLostNeverActs`.

**How it showed.** A change of a quota had exited 6. After west went back to older disks, east listed the new quota where the test wants the old.

**Cause.** The test needs west to decide the change without east hearing of it. `cutAfterDecision` lost the replies that could tell, until it had cut the link. But a node that trades maps offers its new records in a request. If west traded between its decision and the cut, east had the change, and rightly kept it.

**Proof.** With a pause of 2 s between the decision and the cut, the test failed 4 of 4 runs in the same way. With the offers lost too, it passed 8 of 8 with that pause.

**Fix.** The test loses those offers, and asserts that east has not heard. It demands all that it did before. This cost nothing.

**Wrong guesses.** Two callers were thought to ask for the decision at once, but a trace showed one. The first assertion of the premise looked for east's open intent, which stays open although the record has arrived.
