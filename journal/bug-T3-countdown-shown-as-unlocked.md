# T3: A backup whose countdown still ran was shown as unlocked, and as due

Partly fixed. The report, the dashboard and `case show` ask both sites about a lock, but do not show one that a policy has yet to set.

**How it showed.** After a site had been down for longer than a lock, `erase` exited 3, while the dashboard said "Locked backups 0" and `case show` called the backup `due`.

**Cause.** The report looked only at the date. A case's search judged the countdown, but only that of the site which answered.

**Fix.** The call `backup.locks` returns how long each lock will yet refuse an erasure: the longer of the two sites' dates and countdowns. The report asks for every backup with a lock. A search asks the twin about a lock that is over at its own site. A silent twin is passed over, since nothing can be erased then.

**Test.** `TestABackupIsShownAsLockedWhileEitherSiteCountsItDown`, and `TestThePagesSayWhatTheCommandsWould` in Chromium.

**Cost.** A report makes one more call for each cell and 4,096 backups, which reads each locked one at both sites. Each can wait 3 seconds for a twin that has just fallen silent.
A case still turns from `retained` to `overdue` at the lock's date: a countdown that is behind does not excuse it.

**Attacked.** On real nodes, with west down for longer than a lock, `erase`, `case show`, `report` and the pages in Chromium agreed. A site that had started alone gave no report: see T11.

**What is left.** For about 30 seconds after a commit, a backup that `erase` would lock and refuse is shown as unlocked and due. No lock is broken. Searches and `backup.locks` would have to plan each source, which has not been tried.
Test: `TestKnownBug_T3_ALockThatAPolicyOwesIsNotShown`.
