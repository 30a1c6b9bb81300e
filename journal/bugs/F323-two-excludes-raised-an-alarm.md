# F323: Two jobs that left out different folders raised an alarm

Fixed where an earlier backup has the files. It needs format level 3.

**Found by** a tester of the fixes (a model), with a script.

**How it showed.** One backup left out `a`, and the next `b`. No file had changed, but the second was unusual, and `last-normal` stayed before it for 30 days. Where the share was too small for an alarm, it became the habit and hid real attacks.

**Cause.** Against the predecessor, `a` looked new and `b` looked gone, which counts as replacing.

**Fix.** If each of the two leaves out something that the other has, only what the fuller backups lack too can count as a replacement.

**Cost.** None was measured: both counts were there already.

**What is open.** If no earlier backup has `a`, the first change of exclude still raises a false alarm. A record has only tags of its filters, so the nodes cannot tell that `b` was excluded and not deleted. Passing over the comparison would miss an attack on that night.
For the same reason, many files that are only added before a quick backup seem to replace what it excludes. A tester of the fixes (a model) showed that, and no fix was tried: `TestKnownBug_F323_FilesThatAreAddedBeforeAQuickBackupRaiseAnAlarm`.

**Tests.** `TestF323_JobsThatLeaveOutDifferentFoldersReplaceNothing`, and `TestKnownBug_F323_AChangedExcludeRaisesAnAlarmIfNoBackupHasWhatItLetsIn`.
