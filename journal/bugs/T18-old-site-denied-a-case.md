# T18: A site alone on old disks denied an open case

Fixed. Answers about cases and holds on sources are checked with the other site, as listings are.

**Who found it.** A tester of the operator's tools.

**How it showed.** East returned on older data folders with the link cut, and the client reached both sites. `case show` exited 4 in half of the tries.
With `--site east`, `case list` and `report` left out an overdue request, and `cat` of the patient's file did not name it, all with exit 0.

**Cause.** Two gaps in [D11](D11-old-site-gives-stale-answers.md)'s fix. "No such case" was an error, which cannot be marked as given alone. And under `--site` only listings of backups were compared with the current site's.

**Fix.** A missing case is an empty answer, which carries the mark. Under `--site`, an answer whose cases or holds on sources differ from the current site's exits 5.

**Test.** `TestR16_ASiteThatHasForgottenACaseDoesNotDenyIt`, which fails without the fix.

**Cost.** None beyond D11's. If the other site has no leader, it can only tell its counts, and a case is not among them.
