# N10: `reinstate` brought back a file of a closed case

Fixed. It first reopens each case of the backup's source that has closed since the removal.

**Found by** a tester of 0.5.0 under faults (a model).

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

**A further find (N10a).** A backup that only one of two parted histories made comes back without `reinstate` when they meet. A case that closed in the other history had not searched it, and stayed closed.

Such a backup is adopted from the twin just as in any catching up, so the two must be told apart. Before a closing searches, each cell at each site now logs a cutoff with its own count of ticks, which is never copied (`cases/returns.go`). A cell vouches for a backup unless it adopted that after the cutoff. A backup that is older than the closing, and for which neither site vouches, reopens the case. Each leader checks after every comparison with its twin, so it does not matter by which call the backup came.

| Weighed, and not built | Why not |
| --- | --- |
| Reopen at each adoption of an older backup | Any site that returns on old disks would reopen all cases, whose paths are gone. |
| Keep the IDs that each closing searched | 49,000 machines with 35 backups each make 27 MB for each case, for good. |
| Keep a count or a digest of them | Backups expire, and tombstones have no source, so it could not be checked later. Nor would it name the backup. |
| Reopen before the adoption, as `reinstate` does | Cell 0 cannot log at both sites while it is itself comparing, and a catching up must not wait for another cell. |

`reinstate` keeps its own step. It reopens before the backup restores.

The cost is a tick and a log entry in each cell for each attempt to close, and a pass over a cell's list after each comparison. The case looks closed from the return of the disks until the other site has caught up with them, as the backup is then at one site only.

Tests: `TestABackupOfAPartedHistoryReopensTheCasesThatClosedWithoutIt`, which replaces the known bug's, and `TestASiteThatOnlyCatchesUpReopensNoCase`.

**A further find (N10b).** That check began from a cell's own cutoffs, and so presumed a case sound where it had none. It missed four variants: a closing by 0.5.0, a closing in which neither site's present disks took part, a backup that the other history had reinstated, and a copy that it had redacted since the closing. The last two were exceptions, made so that a site which caught up from a rebuilt twin would not reopen every case.

The burden of proof is now the other way round. Each cell's leader takes the list of closed cases from cell 0 at both sites, and asks its twin about every older backup for which it cannot vouch itself. If the twin vouches for all, the cell logs the cutoff anew. So the proof passes to a rebuilt site, and both exceptions could go. A closed case names its cutoff by date, so that a failed attempt in one history cannot stand for the closing in another. A tombstone is no proof, since the asker may have reinstated that backup: the cell asks again once the two agree.

A closing by 0.5.0 gets its first cutoffs after the upgrade, if both sites have each older backup and neither ever copied one from the other. Those disks cannot tell a site that was rebuilt from two histories that met, so a cluster that did either under 0.5.0 has such cases reopened by the upgrade. Trusting them was weighed, and would have left the harm that 0.5.0 did unseen. A case is also reopened if one site is rebuilt and the other is lost in the seconds before the proof has passed.

The cost is two small calls from each catalog cell every two minutes, and a pass over its list after each closing. The tests are in `heldback/returns_test.go`, one for each variant.
