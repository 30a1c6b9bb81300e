# S35: A source far under its quota could not back up while a cell of packs was down

Fixed. The bound on backups with no recorded charge needs no other cell.

**Who found it.** A tester of the fix of S32, which had caused it.

**How it showed.** A source had 29 MiB from before its quota of 10 GiB. With cell 1 down at both sites, its next backup of 5 bytes hung.

**Cause.** Each commit first bounded those backups by reading the tables of their packs, in whichever cell.

**Fix.** A chunk in another cell counts as the largest that a client cuts. Tables are read only if the verdict depends on them.

**Test.** `TestOldBackupsInACellThatIsDownHoldUpNoSourceFarUnderItsQuota`, which fails without the fix.

**Cost.** The bound is looser, so such a source is measured exactly well before it nears its quota, and then needs those cells.
