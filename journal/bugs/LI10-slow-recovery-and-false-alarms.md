# LI10: Recovery from a power cut is slow, and `status` overstates trouble

Open. No saved backup was lost, and no wrong byte was served.

**Found by** a tester, a model, on 256 nodes on separate machines. Each was seen in one run.

| How it showed | Cause, where one is known |
| --- | --- |
| After a power cut of everything, 22 nodes still refilled the index after 7.4 minutes. | Both sites' copies have a gap, so the tables of all packs of the last 40 minutes are read. That was done many times over, and is [now done once](../index-refills.md#after-a-power-cut-of-everything). The tests are `TestLI10_` in `internal/stores/index`. |
| `check` had not ended after six minutes, on 1.3 million backups. Earlier it took 170 s for half as many. | It ran beside that refill. |
| For 40 s or more after a cut, `status` said that data was at risk. | A site was copying four packs from its twin, most likely of unfinished backups. |
| On 20 Mbit/s, `status` twice said that the link was down, while backups committed. | Not traced. Large packs [no longer fill the link's queue](../the-link-between-the-sites.md), but that run was of small backups, which still can. |
| On capped disks and on a lossy link, `status` went between healthy and degraded every few seconds. | A leader counted all of a node's shards as missing if that took half a second to answer. It now waits for 4 s, so only a node that is later than that still does it. |

**Test.** `TestLI10_NodesThatAnswerLateAreNotReportedToLackTheirShards` in `internal/stores/repair` is for the last row. The two before it have none.
