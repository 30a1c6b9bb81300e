# EX2: The last whole backup before a shrunk one lost its 30 days

Fixed in 0.9.0. Released in 0.8.0.

**Found by** two testers (models), on the unchanged programs.

**How it showed.** A folder lost most of its data, and the policy expired the last full-sized backup at once. Either a fuller job had run in between, or the shrunk backup had been erased, or its `--keep` had ended.

**Cause.** The planner inferred the protection from a shrunk backup that was still listed, with no unmarked backup of any line in between.

**Fix.** The planner keeps each job's own last full-sized backup, and weighs other lines' sizes against it (`policy/sizes.go`). Before a shrunk backup is erased or its keep ends, the backup that it protects is marked as suspect, which shows in no listing (`catalog/baseline.go`). That uses an intent of level 3, so it works before `upgrade finish`, if the marked backup's home runs 0.9.0.

**Cost.** Such an erasure takes one more exchange between the sites. The mark also keeps the backups just before the marked one for those 30 days. A record from below level 4 is listed as doubtful once it has the mark.

**Tests.** The `TestEX2_` tests in `node/tests/witness`, at levels 4 and 5, and in `formats/policy`.
