# L59: Two maps near their limits merge into one that cannot be logged

Open. The map is logged whole, and a merge may drop nothing from it.

**Who found it.** A developer, by following up [L50](bug-L50-too-many-policies-after-a-merge.md).

**How it shows.** Two parted histories each fill the map with their own policies, quotas, holds on sources and revocations. Two maps of 3.6 MB then merge into one of 6.9 MB, and a command holds 6.3 MB.
The test shows those sizes. The rest is by reading, and was not run on nodes. Each node keeps the merged map and goes by it, so nothing that either history protects is lost.
But every change to the map first logs the merged one, so each is refused, even one that would shrink it. A cell that must void a deposit for the map as it compares itself would not get past that.

**Cause.** The command's limit has room for one map with every part at its limit, and a merge may double each part but the nodes.
Most of the size is policies: 64 of them, each with 64 patterns of the greatest length and a pending change.

**Left to try.** Logging the map in parts, which needs a new command. A higher limit was not tried: two full maps need about 9 MB, close to the 10 MB that a node queues for another, and a third history would pass it again.

**Test.** `TestKnownBug_L59_TwoFullMapsMergeIntoOneThatCannotBeLogged`.
