# N10: `reinstate` brought back a file of a closed case

Fixed. It first reopens each case of the backup's source that has closed since the removal.

**How it showed.** On images from before a lock, a case redacted the backup and closed. West's own disks returned, and held the original back. After `reinstate` the patient's file restored, and the case was still closed.

**Cause.** A held-back backup stopped a closing, but nothing looked at the cases that had closed before it was held back.

**Fix.** A closing already counted only for the openings that it had searched for, so that two histories could meet. A reinstatement is now one more opening, without paths (`cases/reopen.go`). That reopens a closed case, voids a closing that is under way, and merges between the sites by the old rules.

A closing drops the paths, so nobody can tell whether the backup holds them. The case waits until an officer gives them again with `case include --path`.

A review now counts held-back backups before its pass and not after. By reading, one could be reinstated between the two and be missed.

**Weighed.**

- *Keep the paths, or hashes of them, after the closing.* They name the patient, a hash of a short path can be guessed, and cases that are closed already have neither.
- *Reopen only the cases that redacted or erased this backup.* One that closed after the backup had expired would be missed.
- *Reopen every case that closed after the backup was made.* A backup that is five years old would reopen five years of cases. The removal's date, less `max-skew`, is used instead. A case that lists the backup is reopened whatever the dates say.

**Tests.** `heldback/cases_test.go`, after a redaction and after an expiry, and `TestAClosingDoesNotCountForABackupThatWasReinstatedAfterItsSearch`.

**Cost.** A case may be reopened although the backup lacks its files. After an expiry, `reinstate` reads the cell's audit trail for the date.

**What is left (N10a, open).** A backup that only one of two parted histories made comes back without `reinstate` when they meet. A case that closed in the other history has not searched it, and is not reopened. `TestKnownBug_N10a` shows it.

Such a backup is adopted from the twin just as in any catching up. To reopen cases at each adoption would reopen all of them whenever a site returns on old disks, and their paths are gone. A fix needs each closing to record which of each home's commits it searched, in a form that tells parted histories apart. That is not built.
