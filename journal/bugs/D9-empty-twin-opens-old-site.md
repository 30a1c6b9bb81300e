# D9: An empty twin opened a site that its marks had closed

Fixed. Two cells that have both just started must reach the marks of both.

**Who found it.** The review of 0.4.0.

**How it showed.** East had old data and current marks. West was installed anew, copied east and opened. East then found a sound twin, opened, and lowered its marks. Both restored an erased backup.

**Cause.** A cell looked only at its own marks, and only if its twin called itself old.

**Fix.** A twin that has run since it became current is proof, as before. Any other hands over its marks, and the cell must reach those and its own. It may count the removals that it has yet to
hear decided, since the twin counts them first. The operator's word covers both cells' marks, and stays in the log until both sites have lowered them.

The marks now count commits and packs too, so that a site alone on old disks gives no old `latest` (D11), and a cell of packs can tell that it is old. They leave out commits that await the twin's
decision: an emptied cell could never reach a mark that counted those. Packs are counted by each log for itself, so the twin hears only by how many a cell is short.

**Tests.** `TestR16_ATwinWithoutMarksDoesNotOpenASiteThatIsBehindItsOwn`, `TestR16_ACellThatHasForgottenABackupDoesNotServeAlone`, `TestR16_ACellOfPacksThatIsOldOrEmptyAtBothSitesWaitsAndThenShowsItsLoss` and
`TestR16_TheOperatorsWordCoversOneLoss` fail without the fix. `TestR8_AnEmptiedCellIsRebuiltThoughItsTwinNeverHeardOfItsLastCommit` guards against closing too much.

**Cost.** A site alone on old disks that has forgotten only backups used to serve, and now needs `accept-old`. A busy node writes 30 bytes to its state folder up to 200 times a second, and syncs them once a second.
No commit waits for that, so a loss of power in the second after a commit, together with old disks, hides that commit from the marks.
A node that is down while its cell lowers its marks keeps a high one until it next joins. If it returns just as the cell starts alone, that needs the operator's word.

**What failed.** Closing a lone cell that is short only of packs: it could no longer serve after it had heard the rest from a twin without a leader.
Checking the marks after every comparison, whatever the twin's state, would make each such stale mark close a cell whose twin is whole.

**Attacked.** Whole cells and some of their disks were emptied, put back and put forward at either site. None opened too early, or stayed closed beside a whole twin.
