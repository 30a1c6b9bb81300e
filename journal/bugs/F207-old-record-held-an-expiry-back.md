# F207: Old disks held back the expiry of a backup from before the upgrade

Fixed. It is what [F113](F113-lawful-expiry-held-back.md) left.

**Found by** a developer (a model), by reading.

**How it showed.** As in F113, for a backup that was saved below level 3 and expired at level 3.

**Cause.** A log does not know the level, so it took that from the backup's record.

**Fix.** The expiry's intent says that its tombstone is to name the keep.

**Cost.** Three bytes in the intent.

**Tests.** `TestAnExpiryUnderFastClocksIsNotHeldBackForARecordFromBeforeTheUpgrade`.
