# H8: Many holds that one site took alone blocked all holds and releases on sources

Fixed. [L59](L59-merged-map-too-large.md), which is about the whole map, stays open.

**Found by** a tester of parking and outages (a model).

**How it showed.** With a site down, 1,100 holds on sources exited 9, each with a reason of 1,000 bytes. With both sites back, every `hold --source` and `release --source` exited 5, for good.

**Cause.** A lone hold did not meet the limit of 256. All went into the map, and the command that gives a cell its copy passed the log's limit of 1 MiB.
Likewise a 65th hold on a backup never became an ordinary one, so it could not be released until another had been.

**Fix.** From format level 3, lone and ordinary holds pass the same checks. Twice 256 holds with the longest texts fit in one command. A hold that has been acknowledged enters its backup's record whatever the count.
At any level, a list that is too long all the same is logged with its reasons shortened, which frees a cluster that is stuck already. The map and the audit trail keep the reasons whole.
That would not free thousands of holds from below level 3 whose names alone pass 1 MiB.

**Cost.** One site takes 256 holds on sources, where it took 4,096.

**Tests.** The three named `TestH8_`.
