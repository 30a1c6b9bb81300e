# D83: A cell did not tell of a backup that it held back while another cell was down

Fixed. The entry is written as soon as the cell has compared itself with its twin.

**Who found it.** A tester of the fix of [D77](D77-replacement-took-a-held-key.md).

**How it showed.** West's cell 0 held a locked backup back while cell 1 was down. `site replace west` was accepted, and the backup was gone.

**Cause.** The job that writes the `held-back` entry waited, as cleanup does, until all the site's cells had answered.

**Fix.** It is a job of its own, which does not (`reshape/heldback.go`).

**Test.** `TestR13_ASiteThatHoldsABackupBackWithACellDownIsNotReplaced` fails without the fix.

**Cost.** None.
