# L65: A policy locked a period's second backup while its first was being redacted

Fixed. A backup keeps its place in its period while its redaction is undecided.

**Who found it.** A tester, by reading.

**How it showed.** A year's first backup had outlasted its policy's lock, and was redacted. A plan made just then ordered the lock for the year's next backup, which nobody could have ended.
No wrong expiry was found.

**Cause.** A backup is `unconfirmed` while any removal of it is undecided, and such a one fills no period. But a redaction leaves either the backup or its copy.

**Fix.** Plans count it as its copy will count, and give no order for it (`catalog/fates.go`). What the log itself judges is unchanged.

**Test.** `TestR17_APeriodsBackupKeepsItsPlaceWhileItIsBeingRedacted` fails without the fix.

**Cost.** None known. A backup whose commit or erasure is undecided may really go, so its period's next is still locked meanwhile.
