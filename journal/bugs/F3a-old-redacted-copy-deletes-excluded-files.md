# F3a: A rollback to a copy that 0.6.0 redacted deletes excluded files

Fixed.

**Found by** a tester of the fixes (a model). Release 0.6.0 has it too.

**How it showed.** Nodes of 0.6.0 redacted `patients/ann` from backups that excluded `./Scans [2026]/scanner-queue` or `./{live.db,scanner/tmp,planner}`. With `--delete`, the present client then removed the excluded files and exited 0. Copies that upgraded nodes make are right.

**Cause.** The first pattern matched by its own text, which the copy's `./Scans [2026]/*` does not. By reading, the second became `./*/*`, which misses `live.db`. `brokenBraces` in `api/coverage.go` knows only a stray comma and a `*` in braces.

**Fix.** Each pattern that an earlier redaction changed has a `*` for a whole part. So every such pattern in such a copy may have matched anything: the rollback deletes nothing, names what stays, and exits 1. Looking for signs of broken braces was the mistake, since the second way leaves none.

**Cost.** An old copy with a user's own `cache/*` is doubted too. The two are the same bytes.

**Test.** `TestF3a_AnyPatternThatAnEarlierRedactionMayHaveChangedLeavesADoubt`.
