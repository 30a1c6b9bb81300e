# F414: Backups of one Windows path do not expire before `upgrade finish`

Open. It costs only space, and ends with the upgrade.

**Cause.** Below format level 4, policies leave streams alone, since two jobs' dumps may share a name (Z1). They know a stream by the hash of a name in its record. A backup of one path such as `C:\Data` has such a hash too. Only its sealed manifest tells the two apart, and a policy reads none.

**Test.** `TestKnownBug_F414_NoBackupOfOneWindowsPathExpiresBeforeTheUpgradeIsFinished`.
