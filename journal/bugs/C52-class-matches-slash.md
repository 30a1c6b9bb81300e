# C52: A pattern with `[!...]` left out files that it did not name

Fixed. No class matches the `/` between two names, in an exclusion or in `find`.

**How it showed.** Found by a tester of the clients. `--exclude './*[!0-9]*'` kept the folder `2026` and dropped all in it, with exit 0.

**Cause.** The glob library lets a negated class, or a range such as `[+-9]`, match the separator.

**Fix.** `tree.MatchGlob` takes the `/` out of each class first. Backups now record `rules` 2, and a rollback reads an earlier backup's patterns as its own program did, so it spares what that left out.

**Tests.** `FuzzAClassMatchesWhatItDidButNeverASlash`, and three more cases in `TestAPatternLeavesOutOnlyWhatItNames`. Both fail without the fix.

**Cost.** A backup with such a pattern may grow, by the files that it was missing.
