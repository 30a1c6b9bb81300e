# V12: In an outage the dashboard and the report leave out holds and parked backups

Open.

**Found by** a tester of the dashboard (a model), who saw each case once on a development cluster.

**How it showed.**

- With east down, a backup was parked and held. The pages, the search and the CSV lacked the hold until east was back.
- With the link cut, holds were placed at west. The list showed only east's, and did not say that it was partial.
- A backup was parked and held at east alone, and then only west was up. The page of parked backups said "None", and the overview said that every backup could be restored.
- A source's page hid its parked backups. One that had no other gave "No source has this name."

The night's causes and counts were wrong too. For example, a job whose parked backup was saved later counted as failed for good, a dump that failed and was caught up read `waiting`, and a source with only a `restore` credential counted as missed.

**Causes.** `readParked` and `readWaiting` count no holds of parked backups. `JobSummary.count` lacks the exception for parked backups that `failureOf` has. `tally.expect` does not check a credential's role. The other cases have not been traced.

**Fixes left to try.** None has been tried yet. The catalogue could count the holds that parked backups' listings already carry, and each list could say that it is partial while a site does not answer.

**What to do.** In an outage, do not take an empty list on the dashboard to mean that there are none. Run `lockvault list --parked` at each site that is up, and look again once both are joined.

**Test.** `TestKnownBug_V12_TheDashboardLeavesOutAHoldOnAParkedBackup` shows the first case. The others have no test.
