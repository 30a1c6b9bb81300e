# F115: A false alarm stayed behind a flawed parked backup

Fixed. It needs level 3.

**Found by** the property test of policies, in seeds beyond the one that CI runs.

**How it showed.** One site parked an attack and then a backup that was incomplete or had shrunk. The other parked the same files unchanged, which raised an alarm there. Judging it again did not withdraw that.

**Cause.** A flawed predecessor could withdraw no alarm, since it might lack the replaced files.

**Fix.** The second judgment also looks at the last backup without that flaw, and then stands.

**Cost.** One more tree is read.

**Tests.** `TestR17_NoPolicyExpiresTheLastGoodBackup` with `-first 2` or `-first 5`, and `TestR30_AnAlarmBehindAShrunkParkedBackupStandsOnlyIfItIsTrue`.
