# F267: A replaced site that had missed an upgrade kept erased keys

Fixed.

**Found by** a tester of the operator's tools (a model), on real processes.

**How it showed.** East was replaced under 0.6.0, the upgrade was finished, and a backup was erased. East's old nodes then got power, and exited 1 again and again for their format level. In a later outage an unused config restored the erased backup from them.

**Cause.** Every frame and the map carry the cluster's level, so the old nodes stopped before they read that they were replaced.

**Fix.** A node answers a retired one with frames, and a map, of that node's own level. The lowered map passes for another change, so a live node that ever met both would merge them and keep the higher level.

**Cost.** A retired node's folder can get records of a level that it is not stamped with. It never serves again.

**Test.** `TestR8_AReplacedSiteThatMissedAnUpgradeStillRetires`. The tester's script passes too, with nodes of 0.6.0.
