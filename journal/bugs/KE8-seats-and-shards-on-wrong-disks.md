# KE8: The log's seats, and moved shards, went to the wrong disks

Fixed. A cell has a leader again, and all its packs, once the right disks are back.

**Who found it.** A tester (a model) saw the missing leader twice, and suspected the merges. The test for [KE1](KE1-rolling-start-destroys-keys.md) showed the moves.

**How it showed.** Six nodes of each site went to empty folders and back, and neither cell had a leader. Where nodes had been down for a while before, a pack was lost at both sites.

**Cause.**
- A node on an empty disk draws a new Raft ID, which gets its seat. The right disk came back with an ID that had none.
- A node dropped a shard once the log named another holder, even one on a wrong disk.
- Merging asked for doubts once a round, and did not count nodes that were silent.

**Fix.**
- If all nodes answer and too few have seats, a node that has a log of the cell takes the ID that is seated for it. That makes it a voter on an old disk, which every start allows for. To refuse seats to nodes in doubt would have left a cell with four new disks without a majority.
- A shard that has moved is retained until its heir, or enough of its pack's nodes, are [not in doubt](../doubt-about-disks.md). It is handed to an heir that lacks it.
- Each merge asks its new pack's nodes after the write, and stands only if enough of them say that they are not in doubt.

**Tests.** `TestKE8_ACellHasALeaderOnceTheRightDisksAreBack`, and in `repair` `TestKE8_AMergeStandsOnlyOnNodesThatAreKnownToBeOnTheRightDisks` and `TestKE8_ShardsThatMoveToWrongDisksAreKeptWhereTheyWere`. All fail on 0.8.0.
`TestMergingGoesOnBesideTwoNewDisksAndAWeekAfterMore` ended the doubt by a wall clock. It now ends it by `accept-disk`, and `TestR14_DoubtEndsByLoggedRunTimeAlone` checks the week.

**Cost.** One call to each cellmate for each merge, and for each compaction that meets a moved shard. While three nodes of a cell are in doubt, moved shards may take space twice.
