# L64: A listing by label had neither a redacted backup nor its copy

Fixed. A backup that was redacted after its row was listed has the labels of its copy.

**Who found it.** The tester who checked a record against every promise.

**How it showed.** `list --label` beside redactions lacked one of three backups in 4 of 124 listings, with exit 0.

**Cause.** The labels come in a second call. For a backup that had gone in between, or that the answering site did not know, the answer was empty, which the client took for no labels.

**Fix.** The node follows a redaction to its copy. For a backup of which it has no record at all it reports a failure, and the client then [asks the other site](P22-labels-tried-one-site.md).

**Test.** `TestABackupThatIsRedactedAfterItsRowWasListedStillHasLabels`. It fails without the fix, and the tester's script passes with it.

**Cost.** None.
