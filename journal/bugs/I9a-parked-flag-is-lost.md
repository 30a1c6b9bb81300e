# I9a: The flag on wrong images is lost if the next night is parked at the other site

Open.

**Found by** a tester of the fix of [I9](I9-flags-on-images-dropped.md) (a model).

**How it showed.** The link was cut. A night whose sample differed was parked at east, and the next night at west. After both were committed, the image with wrong bytes was listed without `suspect`, and restored with no warning.

**Cause.** A parked backup carries the flag that it could not set, and hands it on to the next. West's backup never saw it. Backups (`settleFlags`) and listings (`imageFlags.owed`) ask only the newest backup.

**Fixes left to try.** None has been tried yet. The node could set the flag as it commits the parked backup, which changes the protocol.
Or the client could gather the flags of all the source's backups, which costs a read of each one's manifest at every backup and listing.

**What to do.** If a parked backup says that a sample differs, give the same `--site` until the link is back. Otherwise distrust that source's earlier images by bitmap, back to its last full read.

**Test.** `TestKnownBug_I9aAParkedFlagIsLostBehindTheOtherSitesBackup`.
