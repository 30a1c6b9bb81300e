# LI10: Recovery from a power cut is slow, and `status` overstates trouble

Open. No saved backup was lost, and no wrong byte was served.

**Found by** a tester, a model, on 256 nodes on separate machines. Each was seen in one run.

| How it showed | Cause, where one is known |
| --- | --- |
| After a power cut of everything, 22 nodes still refilled the index after 7.4 minutes. | Both sites' copies have a gap, so the tables of all packs of the last 40 minutes are read. That was done many times over, and is [now done once](../index-refills.md#after-a-power-cut-of-everything). The tests are `TestLI10_` in `internal/stores/index`. |
| `check` had not ended after six minutes, on 1.3 million backups. Earlier it took 170 s for half as many. | It ran beside that refill. |
| For 40 s or more after a cut, `status` said that data was at risk. | A site was copying four packs from its twin, most likely of unfinished backups. |
| On 20 Mbit/s, `status` twice said that the link was down, while backups committed. | Not traced. |
| On capped disks and on a lossy link, `status` went between healthy and degraded every few seconds. | It counted packs that were short of a shard. |

**Test.** There is none yet. One try in simulated time, with 16 machines backing up on slow disks and a lossy network, did not make `status` flap.
