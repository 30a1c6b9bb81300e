# E1: A parked backup was compared with committed ones only

Fixed. Judging again needs level 3.

**Found by** a tester of parking (a model).

**How it showed.** A source grew during an outage and parked. It was then cut off or encrypted, and parked again with no mark, so a policy expired the only good copy. Twelve normal nights added up to five false alarms.

**Cause.** Four functions each chose a predecessor, and none looked at parked backups for a mark. Nothing looked again once a parked backup had taken its place.

**Fix.** One lookup serves every verdict, and includes parked backups. A backup is judged again when another comes before it, and policies spare that one meanwhile. See [the design](../last-good-backup.md). A record of 0.6.0 that was made while its predecessor was parked spares that predecessor for 30 days, with no alarm.

**Cost.** One more change at both sites for each backup that is judged again. Below level 3, all that was parked in one outage is kept for 30 days.

**Tests.** `TestR30_AParkedBackupIsComparedWithTheLastParkedOne`, `TestR30_ABackupIsJudgedAgainWhenTheOtherSitesParkedOneComesBeforeIt`, `TestR17_WhatAnEarlierReleaseLeftUnmarkedDisplacesNoGoodBackup` and `TestR17_NoPolicyExpiresTheLastGoodBackup`.

**A bug of the fix.** A tester of the fix (a model) had a true alarm withdrawn, since the new predecessor was incomplete and all the encrypted files counted as added. An incomplete or shrunk predecessor now withdraws none: `TestE1_OnlyAWholePredecessorWithdrawsAnAlarm`.
