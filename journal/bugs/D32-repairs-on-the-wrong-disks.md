# D32: Repairs on the wrong disks lost old backups

Fixed. What was saved before some nodes started on empty or old folders is still whole when they get the right disks back.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** Three nodes at each site started on empty mount points, and ran for a minute. With all disks mounted again, up to a third of the backups had no key at either site,
or lacked chunks.

**Cause.** Repair gave each key a fresh secret on any six nodes, and destroyed the old one. Merging did the like with small packs, and a start on old disks sets off the cleanup that leads to it.
Three of the new shards could lie in the folders that the mounts then hid.

**Fix.**
- A new secret goes first to the four holders that gave the old one, and last to the other former holders. So a site that could open a key still can.
- A node notes on its disk that it has lacked its own shards. While more than two of a cell say so, for a week, nothing is merged. Repair of packs was safe: it puts the same shard back.

**What would not do.** Restoring a key's lost shard in place. Each discarded disk would then keep a shard that stays good, and four of them would outlive an erasure.

**Limit.** A backup that is made meanwhile has shards in those folders. Give the right disks back two of a cell at a time, or it is as if three had failed at once. Since [N1](N1-bare-mount-points.md), nodes refuse to start on bare mount points.

**Tests.** `TestR14_RepairsWithDisksUnmountedAtBothSitesLoseNoKey` in `shapes` fails without either half. `TestMergingLeavesWhatUnmountedDisksHold` in `repair` fails without the second.

**Cost.** A batch of rewritten keys makes six calls for each set of holders, and not six in all. Small packs wait a week after three nodes of a cell have lost shards. The file `lapsed-since`, and a field in a node's health.
