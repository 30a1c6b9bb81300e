# E6: Redacting a backup that was once parked made a policy expire another

Fixed. A copy that 0.6.0 made has lost the field for good.

**Found by** a tester of parking (a model).

**How it showed.** A daily policy kept a parked backup and the newer one that had been committed first. Once the parked one was redacted, the other expired.

**Cause.** The copy took a list of fields from its original, and the date of a parked backup's commit was not on it.

**Fix.** The copy starts as the whole record, and names what it drops. The node that proposes it does this, so it needs no new level. A copy that is left with no files is no longer what its series' next backup is compared with.

**Cost.** None.

**Tests.** `TestR17_ARedactedCopyInheritsEachFieldThatItIsNotKnownToDrop` fails for any field that is in neither list. `TestR17_NoPolicyExpiresTheLastGoodBackup` redacts parked backups.
