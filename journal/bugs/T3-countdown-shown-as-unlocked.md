# T3: A backup whose countdown still ran was shown as unlocked, and as due

Fixed. The report, the dashboard and `case show` ask both sites about a lock, and they and `list` show one that a policy owes.

**Who found it.** The review of 0.4.0.

**How it showed.** After a site had been down for longer than a lock, `erase` exited 3, while the dashboard said "Locked backups 0" and `case show` called the backup `due`.

**Cause.** The report looked only at the date. A case's search judged the countdown, but only that of the site which answered.

**Fix.** The call `backup.locks` returns how long each lock will yet refuse an erasure: the longer of the two sites' dates and countdowns. The report asks for every backup with a lock. A search asks the twin about a lock that is over at its own site. A silent twin is passed over, since nothing can be erased then.

**Test.** `TestABackupIsShownAsLockedWhileEitherSiteCountsItDown`, and `TestThePagesSayWhatTheCommandsWould` in Chromium.

**Cost.** A report makes one more call for each cell and 4,096 backups, which reads each locked one at both sites. Each can wait 3 seconds for a twin that has just fallen silent.
A case still turns from `retained` to `overdue` at the lock's date: a countdown that is behind does not excuse it.

**Attacked.** On real nodes, with west down for longer than a lock, `erase`, `case show`, `report` and the pages in Chromium agreed. A site that had started alone gave no report: see T11.

## A lock that a policy owes

For about 30 seconds after a commit, a backup that `erase` would lock and refuse was shown as unlocked and due.

**Fix.** A search plans the sources of its findings, and tells what an erasure would meet. A listing has both homes set what they owe before its first page, and the report and the dashboard go by listings.
For one source the node plans first, and asks only if a lock is owed. For all, each leader plans the sources that have changed since its last pass.
While the other site is away no lock can be set and nothing can be erased, and a listing shows what is logged.

**Tests.** `TestR20_ASearchShowsALockThatAPolicyOwes` and `TestR20_AListingShowsAPolicysLockAtOnce`.

**Cost.** Under a policy that locks, a listing of one source reads that source's backups once more, and one of all sources makes a call to each site. Just after such a policy takes effect, it waits until the locks are set.

**What was rejected.** Showing the owed date in listings without setting it. A complete backup can take the lock from an incomplete one meanwhile, and a date that was shown would then go back.
