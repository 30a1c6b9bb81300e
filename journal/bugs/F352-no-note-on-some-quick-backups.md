# F352: The note on a quick backup was missing in two cases

Fixed.

**Found by** a tester of the fixes (a model).

**How it showed.** `recover` did not name the full backup if that had a pattern of its own, or with `--last-normal`.

**Cause.** [F347](F347-recovery-silent-on-a-quick-backup.md) asked for a backup that leaves out strictly less. It also took `last-normal` to have weighed that, which it does only after an alarm.

**Fix.** The note names any recent backup that lacks one of the chosen one's omissions, the fullest first, however the choice was made.

**Cost.** One more listing of a source that goes back before an alarm.

**Test.** `TestF347_ARecoveryOfAQuickBackupNamesTheFullOne` has both cases.
