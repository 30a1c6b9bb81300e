# C7: A second restore emptied a running one

Fixed. A locked staging is never removed, and a restore counts its staging before it places it.

**Who found it.** The review of 0.4.0.

**How it showed.** On exFAT, a second restore into one folder made the first exit 0 with files missing.

**Cause.** A staging that was not private was removed before its lock was tried, and `--delete` spared only private ones. Nothing checked that what was staged was still there.

**Fix.** The lock comes first, and `--delete` spares every staging. Locks do not keep out a user or another machine, so `restore/census.go` also counts the staged entries before the renames. If some are gone, the restore exits 1, and the same command resumes.

**Tests.** `TestASecondRestoreLeavesARunningOneAlone`, `TestARestoreNoticesThatItsStagingWasTouched`, and the script `second-restore-empties-first`.

**Cost.** One `stat` for each restored entry.

**Attacked.** By reading, with nested destinations and with `--delete` in the second restore. It held.
