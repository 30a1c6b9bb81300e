# T38: With both sites on old disks, `status` said to wait

Fixed. While a cell is closed by its marks, `status` always gives the reason, and a step that names `accept-old`.

**Who found it.** A tester of the operator's tools. A developer reproduced it on real processes.

**How it showed.** Both sites started on old disks, and served nothing. The only step was "Wait: nodes catch up and repair by themselves", which they never would.
The leader's line that names `accept-old` came and went: in its place stood "Its cell is catching up with its twin".

**Cause.** The reason shared one variable with the progress of the comparison, which two closed twins repeat without end. The advice knew nothing of it.

**Fix.** The reason is kept apart, until a try ends otherwise, the twin is current or the cell serves. The leader's report has a flag for the advice.

**Test.** `TestWithBothSitesOnOldDisksStatusDoesNotSayToWait`, which fails without the fix.

**Cost.** One field in a node's report, which earlier versions ignore.
