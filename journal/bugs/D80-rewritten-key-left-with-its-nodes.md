# D80: Nodes that were removed during a key's rewrite took its new shards with them

Fixed. A shard of a rewrite that may yet finish keeps a leaving node, and a rewrite checks its holders before it switches.

**Who found it.** A developer, by following up [D72](D72-removed-nodes-took-a-key.md).

**How it showed.** Four holders of a key were removed at each site, so both sites wrapped it afresh. Before they had logged that, three of the new holders were removed too. The switch closed the old shards, and the key was lost at both sites.

**Cause.** A leaving node was kept only for the wrap that the backup's record named, which was still the old one.

**Fix.** `Release` counts a shard of the record's fresh secret, and `Rewrite` calls `CheckHolders`. If that fails, the old wrap stays and the rewrite is repeated.

**Weighed.** A rewrite that has failed leaves its secret open, perhaps for good. So such a shard keeps its node only for as long as a rewrite can last, from when the leader first hears of it.

**Limits.** As in D72, a silent node may be dismissed in the moment between the check and the switch.

**Test.** `TestR14_ANodeDoesNotLeaveWithTheKeyOfARewriteThatWaits`, which loses the key at both sites without the fix.

**Cost.** A removal may take 30 s longer.

**Since.** That gap lost data, and [N17a](N17a-late-command-named-departed-nodes.md) closed it. The log's own check has replaced the look before the commit.
