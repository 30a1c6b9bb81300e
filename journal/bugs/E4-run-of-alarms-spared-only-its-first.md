# E4: After two busy nights, the last backup before an attack expired

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** Two busy nights were marked as unusual, and the third was an attack. The policy expired the second night's backup seconds after the alarm.

**Cause.** Only the first of a run of unusual backups spared anything.

**Fix.** Each unusual backup spares the one before it.

**Cost.** A source that raises an alarm with every backup pins them all for 30 days. Its quota bounds that.

**Tests.** `TestR30_EachUnusualBackupSparesTheOneBeforeIt` and `TestR17_NoPolicyExpiresTheLastGoodBackup`.
