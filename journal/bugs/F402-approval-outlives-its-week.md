# F402: An approval that was granted under fast clocks outlived its 7 days

Fixed. Release 0.6.0 has it too.

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** A request was granted while all clocks were 100 days fast. They were put right and then moved on 20 days, and the approval still served.

**Cause.** An approval ended by its date alone.

**Fix.** It also ends once its judge has run for 7 days. A grant takes that run time from its ticket, since either site may handle it. One whose request and grant are both dated over a day ahead does not serve ([F386](F386-grant-under-differing-clocks.md) narrowed that). That alone would not do, since it would serve again once its date came.

**Cost.** One more field in an approval, which older nodes ignore. What was granted under fast clocks must be granted again once they are put right.

**What is left.** If the clocks were wrong and the judge has also been down or replaced, neither measure shows an approval's true age. By reading, erasures under fast clocks count against the daily limit until their date. That errs on the safe side, and an approval gets past it.

**Tests.** `TestF402_AnApprovalUnderFastClocksLastsNoLongerThanItsWeek` and `TestF402_AGrantUnderFastClocksEndsWhenTheyArePutRight`.
