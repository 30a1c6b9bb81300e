# F3: A rollback to a redacted copy deleted an excluded database

Fixed. Copies that 0.6.0 redacted needed a wider doubt than the one below: see [F3a](F3a-old-redacted-copy-deletes-excluded-files.md).

**Found by** a tester of the clients (a model).

**How it showed.** After `patients/ann` was redacted, `./{cache/planner,db/live}` became `./{cache/*/live}`, and `--delete` removed `db/live` with exit 0.

**Cause.** The redaction split patterns at slashes, inside braces too. A pattern also matches its own text, brackets and all, and lost that meaning as well.

**Fix.** `cases/blur.go` rewrites only the stretches between slashes, braces and commas, and adds a pattern for the literal text. In copies that 0.5.0 and 0.6.0 made, a restore takes a pattern with a stray comma or a `*` in braces as one that may have matched anything: it deletes nothing, and exits 1.

**Rejected.** Expanding the braces can multiply a pattern without bound. Replacing the whole pattern by a wildcard is safe, but leaves `--delete` nothing to do.

**Cost.** An old copy whose own pattern looked like `{a/*/b,c}` is doubted too.

**Tests.** `TestARedactedCopyIsReadAsItsOriginalWas`, `TestF3_ABlurredPatternHidesTheNameAndMatchesNoLess` with 3,000 random patterns, and `TestF3_BracesThatAnEarlierRedactionBrokeLeaveADoubt`.
