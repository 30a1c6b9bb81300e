# E7: After the upgrade from 0.5.0, every dump counted as shrunk

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** A source's last backup under 0.5.0 was of its files. Each of its smaller dumps was then marked, so the policy kept one of 200 bytes and expired the last whole one.

**Cause.** A backup with no series was taken to be in every series, and so stayed the baseline.

**Fix.** It is the baseline only for a series' first backup. Where two backups in a row are both marked, and the second is under half of the first, policies keep both for 30 days. That covers the marks that 0.6.0 has stored, and a cut-off right after a series' first backup.

**Cost.** None.

**Tests.** `TestR17_ABackupWithoutASeriesIsNotTheBaselineOfOne` and `TestR17_WhatAnEarlierReleaseLeftUnmarkedDisplacesNoGoodBackup`.
