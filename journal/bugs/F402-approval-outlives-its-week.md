# F402: An approval that was granted under fast clocks outlives its 7 days

Open. Release 0.6.0 has it too.

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** A request was granted while all clocks were 100 days fast. They were put right and then moved on 20 days, and the approval still served.

**Cause.** An approval ends by its date alone, and has no run time. By reading, erasures under fast clocks likewise count against the daily limit until their date.

**Fix.** None was tried, for lack of time. To ignore an approval whose date lies ahead is not enough, since it would serve again once that date comes. The record needs a run time.

**Test.** `TestKnownBug_F402_AnApprovalUnderFastClocksOutlivesItsWeek`, on the ledger alone.
