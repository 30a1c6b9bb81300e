# KE10: One backup that was lost earlier made every replacement need `--accept-loss`

Fixed, at any format level.

**Found by** a tester (a model), on real programs.

**How it showed.** A locked backup was lost at both sites, and so could not be erased. West later died. `site replace` exited 1 and advised `--accept-loss`, although it would lose nothing more. That flag switches off the check for every other backup.

**Cause.** The survivor must show that it can read all that backups need. It counted the chunks and keys that its log already had as lost at both sites (R21), in three places: the reading of its shards, the reading of its keys, and its report's worst count of missing shards.

**Fix.** Those are left out one by one, by slot and by backup, so any other loss still refuses the replacement. A cell's report has a second count, without them. `status` and the metrics still go by the first.

**Tests.** `TestKE10_AKeyThatBothSitesHaveLostHoldsUpNoReplacement` and `TestKE10_ChunksThatBothSitesHaveLostHoldUpNoReplacement`. Each also has a new loss beside the old one refused.

**Cost.** If a disk with such a chunk has turned up at the site that is replaced, and the sites have not met since, the replacement no longer warns of it. The command already says to keep the old disks.
