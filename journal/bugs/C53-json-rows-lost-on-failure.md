# C53: `find --json` printed none of its matches after a failure

Fixed. The rows so far are printed, in an array that stays open.

**How it showed.** Found by a tester of the client. One damaged backup hid the matches in all the healthy ones.

**Cause.** A failure dropped the output's buffer.

**Fix.** `rows.end` always flushes, for every command that prints rows.

**Cost.** None is known.

**Test.** `TestRowsBeforeAFailureArePrintedInAnOpenArray`.
