# L3: A shrunk backup expired the only whole one

Fixed. A backup expires only if a later one has no flaw that it lacks, and the 30 days run on the countdown too.

**Who found it.** The review of 0.4.0.

**How it showed.** A whole backup expired when a stub arrived, if an incomplete one or one with `--keep` lay between them, or if the clocks were 31 days fast.

**Cause.** A shrunk backup counted as the newest complete one. Only the backup just before it got the 30 days. The mark was judged by dates alone.

**Fix.** One rule, `policy.Backup.Supersedes`, says when a later backup can stand in for an earlier one. The plan uses it, and both sites' logs check it again as they judge the expiry, since the later one may have been erased meanwhile.
A baseline is too old only when it is so by date and by countdown. Where dates fall behind the countdown by over an hour, the period that comes twice keeps and locks a backup from each time: slow clocks used to date backups into days that had their first already.

**Tests.** `formats/policy/properties_test.go` (400 seeds each), `TestR13_FastClocksLeaveNoShrunkBackupUnmarked`, `TestR17_APlanThatIsOutOfDateExpiresNoSourcesNewestSoundBackup`.
Two tests that fixed the old behaviour were changed. `TestR17_AShrunkBackupFillsASlotLastAndKeepsTheOneBeforeForAMonth` expects two more backups kept. `TestR17_ABackupHasShrunkUnderHalfTheLastThatHadNot` lets the countdown run out before it tries the date's limit.

**Cost.** A source keeps up to two more backups, and one more for each period and step back of the clocks. New fields: `Baseline.counted`, and `Intent.strict`, without which an entry is judged as 0.4.0 did.

**Rejected.** Correcting each date from the one before it: one backup dated in the future would then shift every later period for as long as it was kept.

**Attacked.** The newest sound backup stayed in every case tried, but the month of the one before a shrunk backup could end early: see L28.
