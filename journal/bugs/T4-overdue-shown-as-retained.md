# T4: Overdue cases were shown as retained

Fixed. Every list checks the open cases as they are now, and one site's wrong clocks no longer move a deadline or hide a backup.

**Who found it.** The review of 0.4.0.

**How it showed.** After a new backup without a lock, a hold or a longer lock, the report kept a case's old state and date for up to a day.
With one site's clocks 48 hours slow, an overdue case was "retained", and a source that had just backed up stayed "missed".

**Cause.** The state was that of the last daily search. The date was that of whichever node answered. And the earlier site dates a backup when the two are far apart (R13).

**Fix.** Each home's leader remembers which of its backups hold a case's paths. A list has it search only the new ones, and judge the holders afresh.
A job does the same every minute and records any change, for when a site is down; the report then marks the state as unchecked.
The client takes the middle of its own date and the two sites'. A backup's record says by how much it was dated early, if its source's clock sided with the later site, and reports correct for that.

**Test.** `TestTheReportFollowsACaseThroughEveryChange` and `TestOneSitesSlowClocksHideNoDeadlineAndNoBackup`.

**Cost.** Each new backup is opened once for each open case that covers its source and has no due or held backup at that home. A new leader searches from the start. A list of cases can wait 3 seconds.

**Not taken.** A whole search for each report would open every backup. Dating backups by the later site would let one site's fast clocks age them.

**Attacked.** The pages in Chromium and the metrics followed a case through a new backup, a hold and a site's loss. See T15 and T16 for what broke. In 26 simulated hours, the daily search ran once.
