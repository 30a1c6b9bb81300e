# AR16: Two of the roles that the manual names could not finish a writing or an import

Fixed.

**Found by** the table that crosses archives with real roles, at its first run. A developer (a model) wrote it.

**How it showed.** An administrator with the source role for `*` was refused every S3 object of an approved import. Just after a cut, the restore role's writing failed on a call that it may not make.

**Cause.** Every commit of an object needed an endpoint's credential, or the compliance role. A writing asked for the holds that a site had taken alone, although it only names the parked backups. All earlier tests of those two had every role.

**Fix.** An imported object needs the import's approval in place of an endpoint's credential. A writing asks only for what is parked.

**Cost.** None.

**Test.** `TestR31_ABackupCrossesAnArchiveAndARotationWithRealRoles`, in its rows "a bucket" and "been parked".
