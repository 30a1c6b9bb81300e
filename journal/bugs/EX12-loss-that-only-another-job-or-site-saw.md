# EX12: The last backup before a loss expired if only another job or site had seen the loss

Fixed in 0.9.0.

**Found by** [the model of the last copy](../last-copy-model.md), in simulation. Its author excused both histories, since the manual allowed them. Later fixes had closed the forms that it draws, and written histories showed what was left of each.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `nightly` saved 12 KB. Most of that was lost, and `full` saved 2 KB, against 3 KB the time before. New files came, and `nightly` saved 11 KB. The 12 KB backup expired at once. | A small backup showed a loss only if it could replace the large one, and a job of another name never can. | It shows one whatever its name, if it is of the same paths and excludes less. |
| East parked a whole backup under fast clocks, and the client's was fast too. West then parked a shrunk one. Once the folder had grown again, the whole one expired. | Dates that differed by more than their leeway ordered the two. | The rules also keep what they would if either site's parked backups came last, where both were parked at once. |

**Cost.** After a cut in which a source parked at both sites, a few more of its backups may stay. Two named jobs that save different `FromFS` trees of very different sizes, with different excludes, keep the larger one's backups for 30 days.

**What no rule sees.** A job that excludes the lost files shows nothing of their loss. If the folder has grown again by the next full backup, only the ransomware alarm can tell.

**Tests.** `TestEX2_ALossThatOnlyAJobOfAnotherNameHasSeen*` and `TestEX6_NoDateOrders*` in `internal/formats/policy`. The model excuses neither any more.
