# C78: A restore to XFS gave default ACLs to the wrong account

Fixed. The attributes in which XFS repeats an ACL are neither saved nor restored.

**How it showed.** Found by a tester of the client. Root restored a backup of XFS on a machine where a user had another number. The restore said that it had renumbered her, and the folder's default ACL had the old number. On ext4 the copies stayed as plain attributes, and brought a removed ACL back at a later restore to XFS.

**Cause.** XFS shows root each ACL a second time, as `trusted.SGI_ACL_FILE` or `trusted.SGI_ACL_DEFAULT`. The copy was set after the renumbered ACL, and replaced it.

**Fix.** A backup leaves both out. A restore, an archive and `diff` drop them from older backups, and a restore overlooks them in its destination.

**Tests.** `TestTheCopiesOfACLsInAnOlderBackupAreNotRestored`, and a case in `TestTroubleWithSomeAttributesCostsOnlyThose`.

**Cost.** None.
