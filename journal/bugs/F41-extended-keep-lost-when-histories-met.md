# F41: A site destroyed a backup that its own record kept for a year

Fixed, from level 3 on. The last guard holds such an expiry back.

**Found by** a tester of the core who kept a record (a model).

**How it showed.** A repeat of `--once` extended a keep of 30 seconds to a year. Both sites ran on older images until the backup expired. West then got its own disks back, and took over the expiry.

**Cause.** The last guard knew locks and holds. Keeps could not be extended when it was written.

**Fix.** It also holds back a copied expiry of a record whose changed keep has not ended. An erasure is lawful whatever the keep, and is taken over as before.

**Cost.** One field in a command.

**Test.** `TestF41_AnExtendedKeepSurvivesAnExpiryInAnotherHistory`.
