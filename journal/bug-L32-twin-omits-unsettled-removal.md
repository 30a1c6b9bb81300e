# L32: A twin omits a backup whose removal can still be undone

Open. No fix has been tried, and no data is lost.

**How it shows.** The link fails after the twin has logged an erasure, which exits 6. The twin no longer lists the backup, and the home lists it as `unconfirmed`.
The twin then loses its disks. The erasure is cancelled, and both sites list the backup again and restore it. The home need not restart.

**Cause.** The twin drops the record when it decides, before the home has heard. [L11](bug-L11-redaction-splits-listings.md) and [D36](bug-D36-unconfirmed-removal-taken-for-final.md) made a restore there exit 5 meanwhile, and left the listing as it was.

**What a fix needs.** The twin could keep the row until the home has settled the removal, and list it as `unconfirmed`. That changes what its log stores. The history check's `returnsAfter`, which excuses this, could then go.

**Test.** `TestKnownBug_L32_TheTwinThatOmittedABackupLosesItsDisks` in `changes`.
