# F213: `last-normal` takes a quick backup if other files were added

Open. No fix was tried.

**Found by** a tester of the fixes (a model).

**How it shows.** A quick backup left out 500 files on a day on which 480 others were added. After an attack, `last-normal` gave that backup, although the full one was still kept.

**Cause.** The client compares the backups' totals, so growth elsewhere cancels what was left out.

**A way to fix it.** The node that raises the alarm can count what the predecessor left out, and name the fuller backup, as it does for files that come back.

**Test.** `TestKnownBug_F213_GrowthElsewhereHidesWhatAQuickBackupLeftOut`.
