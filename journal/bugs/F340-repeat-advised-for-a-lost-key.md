# F340: `recover` advised a repeat that could not help

Fixed.

**Found by** a model, in a review of the open leads.

**How it showed.** A source failed because its backup's key was lost, and the error ended in "run the same command again to carry on". A repeat keeps to the same backup.

**Cause.** Every failure got that advice.

**Fix.** For a damaged backup, the error advises an earlier one. It advises a repeat only if some other source is not back.

**Cost.** None.

**Test.** `TestF340_ARecoveryAdvisesARepeatOnlyWhereOneCanHelp` tests the choice of words. It was not run on a cluster with a lost key.
