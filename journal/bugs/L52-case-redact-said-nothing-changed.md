# L52: `case redact` said that nothing had changed, after it had redacted backups

Fixed. Once a run may have redacted a backup, its failure is exit 6.

**Who found it.** A tester who checked a record of requests against the promises.

**How it showed.** West was killed while a case's 80 backups were being redacted. The command exited 5, with 16 of them replaced for good.

**Cause.** It returned the first error of its many changes, with that error's own kind. An unreadable backup, or output that could not be written, likewise gave exit 1.

**Fix.** The kind is that of the whole run (`caseRedaction.after`). A run that redacted some and left an unreadable one exits 7. Output that fails is noted, as for other changes.

**Tests.** `TestARunThatMayHaveRedactedNeverSaysThatNothingChanged`, and the case of unprinted output in `TestErasureRequests`.

**Cost.** None.
