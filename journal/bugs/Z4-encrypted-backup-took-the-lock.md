# Z4: Only an encrypted backup got the month's lock

Fixed in 0.8.0. Released in 0.7.0 and earlier.

**Found by** a reviewer (a model), by reading.

**How it showed.** An attack was the first thing that a month's backups saw. That backup was marked as unusual, and still was the only one to get the seven-year lock.

**Cause.** An alarm kept the backup before it for 30 days, and played no part in choosing a period's backup.

**Fix.** The last good backup of each job [shares the place and the lock](../the-last-good-backup-shares-a-period.md) of a period whose own backup may be bad.

**Tests.** Those in `formats/policy/cuts_test.go`, of which three fail without the fix, and `TestZ4_` in `node/tests/lastgood`, which does too. `TestR30_TheLastNormalBackupStaysForThirtyDaysAfterTheAlarm` now expects 32 days under `--daily 2`, since the backup shares the thirtieth day's place.
