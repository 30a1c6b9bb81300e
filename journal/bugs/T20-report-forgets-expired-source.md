# T20: A source that had stopped backing up left the report once its last backup expired

Fixed. A cell remembers a source whose last backup has expired, and the report goes on missing it until it is retired.

**How it showed.** Found by a tester of the operator's tools. A central scheduler backed a source up with `--keep`, and its job stopped. It was `missed` until its last backup expired. Then it left the report and the dashboard, and its alert ended.

**Cause.** The report knew sources only from their own credentials and from backups that exist. A tombstone did not name its source.

**Fix.** The tombstone of such an expiry has the source's name and the backup's date, so a cell that copies its twin learns them too. A table lists them for the report. An erasure leaves no name.
A first try named the source in every such tombstone, which broke the limit on what a backup leaves behind. Now only the newest does.

**Test.** `TestASourceIsStillMissedOnceItsLastBackupHasExpired` in `access`.

**Cost.** A row for each such source, for good, and one more call to each catalog cell for a report. A source that was meant to lapse must be retired, as it had to be while its backups lasted.
Sources that lapsed before the upgrade are not known.
