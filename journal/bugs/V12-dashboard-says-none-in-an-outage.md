# V12: In an outage the dashboard and the report left out holds and parked backups

Fixed.

**Found by** a tester of the dashboard (a model), who saw each case once on a development cluster.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Holds on parked backups, and in a cut one site's holds, were missing from the pages and the CSV. A source's page hid its parked backups. | Each list came from one site's saved backups. | All go through `report.EachBackup`, which first asks both sites with `Client.Unshared`. |
| With the site down that had parked a backup, the page said "None", and the overview that every backup could be restored. Jobs that could not be listed were "0, None". | Nothing told an empty list from one that was not read. | The report has `partial`. Such a page says "at least" or "Not known", and the advice names what it leaves out. |
| A job whose backup was parked counted as failed for good. | The agent never hears of the commit. | It is not counted. |
| A source that failed and caught up had the cause `waiting`. | The cause was that of the last run. | Nodes remember each job's last failure. Without one the cause is `unknown`. |
| A new source whose first dump failed under a shared credential was named nowhere. | Only backups and credentials made a source expected. | So does an agent's failed job. |
| The link of the hold `case-1` listed `case-12` too, and a search dropped the cause. | The link was a search, and the form had only its own field. | `?hold=` is exact, and forms keep it and `?cause=`. |
| A backup that began before the window counted from the window's start. | It was clipped on purpose, against the manual. | It counts from its own start. |
| "Locked backups 10: 27 on hold". Cards scrolled sideways at 320 px. | Layout. | Two tiles, and rows that wrap. |
| `job run` in an outage said only "connection refused". | The ticket's error was passed on bare. | It says that the change needs both sites. |

A `restore` credential no longer makes a source expected: see [F26](F26-restore-credential-retired-a-source.md).

**What no report can show.** A dump that cron runs under a shared credential, and that fails the first time, has told the cluster nothing that may be kept: a failed backup leaves no trace. The manual now asks for a credential of its own.

**Cost.** Each report, export and page of a source lists the parked backups at both sites, and waits up to 2 s for a silent one. For one that answers and has no leader it waits 10 s: a tester (a model) measured 10.2 and 10.4 s, against 0.05 and 0.2 s before. While the link is cut and both answer, it lists the saved backups three times in place of once.

**Tests.** The four named `TestV12_`. One runs in Chromium, and also has a window that crosses midnight and a login that expires.

**What the first fix missed.** A tester of the fix (a model) found that in a cut a parked backup lacked the other site's hold on its source, and that with `--site` the page of approvals said "None". The first now has that hold. The pages of approvals and of holds count as partial while the sites are apart.
