# D79: Silent leaving nodes took the key of a small backup with them

Fixed. A group looks, just before its commit is logged, whether every holder of a member's key is still in the map.

**Who found it.** A developer, by following up [D72](D72-removed-nodes-took-a-key.md).

**How it showed.** A small backup's group waited for the other site's answer. Meanwhile the nodes with its key's shards were removed, and did not say what they held. The backup succeeded, and its key could not be read.

**Cause.** D72 gave that look only to a backup with an upload of its own.

**Fix.** `Group.Commit` calls `CheckHolders` for each member. One that fails is busy, and its client tries again with another key.

**Limits.** As in D72, a silent node may be dismissed in the moment between the look and the commit.

**Test.** `TestR14_AGroupIsNotCommittedWithAKeyThatSilentNodesTookAway`, which loses the key without the fix.

**Cost.** Twelve look-ups in the map for each small backup.

**Since.** That gap lost data, and [N17a](N17a-late-command-named-departed-nodes.md) closed it. The log's own check has replaced the look before the commit.
