# T17: Replacing three running nodes stopped all backups, while `status` said that they worked

Fixed. A running node that is leaving takes new shards when too few others do.

**Who found it.** A tester of the operator's tools.

**How it showed.** `node replace` was given for three running nodes of a cell, as for a host that is to be retired. Until the new configs had been carried over and started, every backup exited 5.
`status` said that backups worked, and no critical alert fired. There was no fault.

**Cause.** Placement left leaving nodes out, even as a last resort. `status` and the metrics counted them as working.

**Fix.** They now come after the live nodes that stay, and before those that are down, for packs and for keys. So every node that `status` counts can take a shard.
Repair moves these shards on like any others. The leader goes on looking for keys on such a node for as long as it is leaving.

**What was not taken.** Counting leaving nodes as down in `status` would have been true, and have left the outage. A leaving node that runs stays a voter until a successor does, so it is not dropped while it is needed.

**Test.** `TestBackupsGoOnUntilSuccessorsStart` replaces three nodes and all eight, and then restores with the old nodes, two new ones and the other site down. It fails without the fix.

**Cost.** Those shards are written twice.
