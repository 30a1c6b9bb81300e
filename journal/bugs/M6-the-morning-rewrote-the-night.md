# M6 to M9: the morning rewrote the night, and an outage looked well

Fixed. 0.7.0 has them.

**Found by** a tester (a model), in a browser.

| | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| M6 | A retry after the window made a failed night "ok", and a failure after it spoiled a good one. The cause was another job's, or the morning's. | The verdict went by each agent's latest run. | It goes by [the window's backups](../judging-the-night.md). The cause is that job's failure in the window. |
| M7 | With one site dead and the other restarted, sources whose dumps were never saved were green. | Jobs that could not be listed counted as none. | Those sources are "not known", and an alert fires. |
| M8 | Lists were five minutes older than the health beside them, and said "0" where they could not ask. | The two were read apart, and never compared. | A report remembers the health and the window that it was made in. If those differ now, it is read again, and marked as old meanwhile. |
| M8 | With both sites down, `/holds.csv` dropped the connection. | The download began before the listing. | It begins at the first byte, so an early failure is a 503 with the reason. |
| M9 | A source's page lacked each backup's job and duration, and the cause of a night that was caught up. It said "parked" after the commit. Failed jobs were no link, the parked list was in no menu, and a phone hid "Down at east". | | Each is shown now. |

**Tests.** `TestM6_TheNightsVerdictOutlastsTheMorning` moves a browser past the window's end, and then changes the agents' state. It covers M9 too.
The others are `TestM7_NoSourceIsGreenWhileItsJobsCannotBeListed`, `TestM7_ALoneSiteCallsNoSourceSaved` on real nodes, and `TestM8_TheListsFollowTheHealthOrSayThatTheyAreOld`.
