# J7: Cases missed a backup that had been parked

Fixed. A case's state is searched afresh once a parked backup is committed, and one that a closing never saw reopens the case.

**Found by** a tester of parking (a model), with `case-stays-retained-over-a-parked-backup` and `returning-parked-backup-reopens-no-case`.

**How it showed.** An overdue case was listed as retained until 2034, although an unlocked backup held its path. And east parked a backup, ran on older disks while a case closed, got its own back, and committed the patient's file. The case stayed closed.

**Causes.** A home searched only past the last position that it had seen, and a parked backup is filed before that. The rule for backups that come back vouched for any that the cell had not copied from its twin.

**Fixes.** The cell's count and stamp of parked backups are part of the key under which a search is remembered.
Before a parked backup is committed, its home reads both sites' closings (`cases/parked.go`). A closing waits for each parked backup that it sees. So a closed case has missed this one, unless the cell logged its cutoff before the parking, or the backup's date is later by more than the clocks' skew.

**Cost.** Open cases are searched from the start after each outage, and a list shows their recorded state meanwhile. A batch of parked backups makes two more calls, and needs cell 0 at both sites.

**Tests.** `TestJ7_ACaseIsNotRetainedOverABackupThatWasParked` and `TestJ7_AParkedBackupThatAClosingNeverSawReopensTheCase`.
