# F264: An erasure slipped through before the first look for a second cluster

Fixed.

**Found by** a tester of the fixes to sites (a model), by reading. The test showed it; it was not run on real processes.

**How it showed.** Two sites had [replaced each other](F24-working-site-replaced-in-a-cut.md). One cluster restarted, and at once acknowledged the erasure of a backup that the other still had.

**Cause.** A node assumed that there was no second cluster until its first round of questions had ended, and one silent node makes that round last.

**Fix.** Cell 0 confirms no map until it has asked the nodes that this map lists as replaced.

**Cost.** After a replacement, the first removal after a restart can wait until the old addresses have failed to answer.

**Test.** `TestR8_TwoSitesThatHaveReplacedEachOtherSaySoAndEraseNothing`.
