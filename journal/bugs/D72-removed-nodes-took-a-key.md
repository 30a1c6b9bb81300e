# D72: Nodes that were removed during a commit took its key with them

Fixed. A leaving node is dismissed only once it has listed its own key shards, none is needed, and it takes no more.

**Who found it.** A tester of the operator's tools.

**How it showed.** Twelve long dumps came to their commits while a cell of packs was down for 13 s. Meanwhile half of the home cell's nodes were removed at each site. Every backup exited 0, with a lock of seven years,
and 2 of 8 and 3 of 12 then had their keys lost at both sites.

**Cause.** A key's shards are stored first, and the commit may then wait 30 s for word of its chunks. The drain counted only the keys of logged backups, so the holders seemed empty.

**Fix.** Before a dismissal the leader asks each leaving node for the names of its shards, and judges them by the log: one of an open upload or group keeps the node, as does one of a removal that is held back. A node that has answered refuses shards for two minutes.
This covers groups and redactions too. A node that does not answer is dismissed as before, or a dead one could never be replaced. For that case a commit looks, just before it is logged, whether every holder is still in the map, and otherwise stores another key. For groups see [D79](D79-group-key-left-with-silent-nodes.md), and for rewrites [D80](D80-rewritten-key-left-with-its-nodes.md).

**Weighed.** Waiting for every upload that was open when the node began to leave would hold a removal up for as long as the longest backup. A bound on the time between the key and its commit has no end that a stalled log respects.

**Test.** `TestR14_ANodeDoesNotLeaveWithTheKeyOfACommitThatWaits`, with leaving nodes that answer and that do not. Without the fix both lose the key, and the second also without the look before the commit.

**Cost.** One new call, `keys.leave`. A removal waits for a commit that has a shard on the node, or for its upload's timeout.

**What is left.** Three silent holders at a site are more than a site outlasts. A pack that is written on leaving nodes and registered in the moment of their dismissal has no such guard; that needs the other nodes to be down or not to have heard of the removal, and its copy at the other site repairs it.

**Since.** That gap lost data, and [N17a](N17a-late-command-named-departed-nodes.md) closed it. The log's own check has replaced the look before the commit.
