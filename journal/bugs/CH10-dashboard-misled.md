# CH10: The dashboard misled after an outage, and in four lists

Fixed in 0.9.0.

**Found by** a tester (a model), in a browser.

| How it showed | Cause | Fix |
| --- | --- | --- |
| For five minutes after a recovery, "east does not answer" stood beside "Healthy". | A report rests for ten times as long as it took, and one that waits for a silent site takes long. | Once both sites serve, a report from the outage is made again after ten seconds at most. Until then a notice says when it was read, in place of its own. |
| Two jobs had one job's cause. | A source has the cause of its first failed job. | Where causes differ, each job has its own, in the text of `report` too. |
| A destroyed backup was listed as locked, with no mark. | The list did not keep that. | It is marked, there and under holds, and `/locks.csv` has a last column `damaged`. |
| A case did not say that an archive blocks it. | The page left that out. | It names the archives. |
| A source's page hid its last columns at 1,280 pixels. | No cell of its eleven columns could wrap. | They wrap. |

**Not chosen.** Giving every report from an outage a short rest would have the one site that is left list all its backups without a pause.

**Tests.** `TestCH10_*` in `internal/operator/dashboard`, two of them in Chromium, and in `internal/operator/report`. The outage there is that of a made-up cluster. `TestM6_TheNightsVerdictOutlastsTheMorning` had expected one cause for two jobs, and now expects both.

**Cost.** One more report after each outage.
