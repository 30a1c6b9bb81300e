# C36: A restored ACL could let in another account

Fixed. A backup records the names in its ACLs.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** An ACL named an account that owned no restored file. On a machine with other numbers it kept the old one, with no note.

**Cause.** An ACL holds only numbers, and names were known only of owners.

**Fix.** `Coverage.acl_accounts` has the names. They are mapped and noted as owners' are. A redacted copy keeps those that do not repeat a redacted name.

**Tests.** `TestABackupRecordsTheNamesInItsACLs` and `TestOwnersGoByNameUnlessTheirOwnAccountsComeBack`.

**Cost.** One field in the manifest, with room for some 3,000 accounts. Older backups have no such names, and accounts that only LDAP knows have none to record.

**Attacked.** Each test fails once its half of the fix, the backup's or the restore's, is taken out.
