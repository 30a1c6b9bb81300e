# J1: A ruling on one backup counted for all of the same millisecond

Fixed. A ruling holds its backup's ID, and follows it through redactions.

**Found by** a tester (a model), with `ruling-on-one-backup-redacts-another`.

**How it showed.** Forty S3 objects were stored ten at a time under a lookalike folder. The officer included one, and `case redact` erased eight. Ruling one out took several out of the case.

**Cause.** A ruling knew its backup by source and date, since a redacted copy keeps those. Backups that commit in one group share the date.

**Fix.** The ruling's link has the ID in `origin`, a field that rulings did not use. `cases/ruled.go` follows the tombstones from that ID to the present copy. So no record of the catalog changes, and clients of 0.6.0 carry the ID without knowing it.
A ruling without an ID counts only if no other backup of the source has its date. For an object it never counts, since the others of its date may have been deleted.

The first plan was a field with the first original's ID in each copy's record. It needed the new format level, and would not have covered copies that exist already.

The other comparisons of dates for equality were looked at. One tells a bucket from its namesake, and belongs to G1. A case's cutoff is named by its date, but two closings of one case in one millisecond mean the same.

**Cost.** A lookup for each redaction that a ruled backup has been through. After the upgrade, an officer repeats the rulings on objects in open cases. A node of 0.6.0 still goes by the date.

**Tests.** `TestJ1_ARulingLeavesOtherBackupsOfTheSameDateAlone`, and `TestACaseErasesAllOfThePatientAndNothingElse`.

**The property test on 0.6.0.** `TestACaseErasesAllOfThePatientAndNothingElse` fails there on 26 of 32 seeds. Among the ten that always run, seeds 2, 4 and 5 lose other people's objects (J1), and 6 and 8 lose files that were ruled out (J2). Seeds 1, 3 and 9 leave the patient's files (J5), and seed 0 changes an ACL (J6).
