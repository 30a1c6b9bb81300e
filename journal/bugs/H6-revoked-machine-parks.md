# H6: A revoked machine's parked backup was committed, and locked, with no officer

Fixed.

**Found by** testers of parking and of old disks (models), with a script each.

**How it showed.** With west's clocks 10 minutes fast and east's 10 slow, a machine that west had revoked parked at east. Or east started on images of whole machines from before a revocation, and the machine parked there.
Either backup was committed by itself, was locked, and became `latest`.

**Cause.** Only revocations that the other site had made alone counted, and only if their date, by that site's clocks, came before the backup's.

**Fix.** Every parked backup of a revoked or suspended credential awaits an officer, unless each revocation that covers it lists its ID. From format level 3, a revocation asks the revoking sites' cells what the credential has parked, and lists that.

**Options that were dropped.** A wider allowance for skew fails with worse clocks. The parking site's own order proves nothing, since it may have forgotten the revocation.
Sparing nothing would send a machine that is retired during an outage to an officer for no reason.

**Cost.** Backups that were parked before the other site revoked now wait too. A revocation makes one more call to each catalog cell.

**Tests.** Those named `TestH6_`, and `TestR24_WhatTheRevokingSiteHadParkedIsCommitted`. `TestR24_ABackupThatWasParkedAfterARevocationWaitsForAnOfficer` now demands that the earlier backup waits.
