# CH5: The only full backup was no rival of the quick ones around it

Fixed in 0.9.0. Released in 0.7.0 and 0.8.0.

**Found by** a tester (a model), with `recover-takes-a-quick-backup-over-the-only-full-one`.

**How it showed.** One unnamed full backup lay between quick ones. `recover` restored 1 file of 21, and `hold latest` held the quick backup, both with exit 0.

**Cause.** `mayOutlive` passed over a single backup within another line's run, as one that was made by hand.

**Fix.** That exception is gone. A recent line that overlaps the chosen one, and that the chosen one does not cover, is a rival. `--job fullest` takes it.

**Cost.** After a fuller backup by hand, those commands need `--job` for 65 days. For a credential that may not read paths, so does any overlapping one.

**Tests.** The scenarios in `internal/client/choose/testdata/choices.txt`. A row of `TestWhichJobsAUserMayMeanInPlaceOfTheNewest` demanded the old rule, and now demands the new one.
