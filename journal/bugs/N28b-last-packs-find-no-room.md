# N28b: the last large packs found no room

Fixed, also for a cell that has restarted without its twin (N28c, below). No data was lost, but the only copy of some packs could outlast no further failure.

**Found by** a model, before 0.6.0 was released. Whether it was testing or developing was not recorded.

**How it showed.** With the twin gone and two of eight nodes down, 46 large packs need about 95% of the other disks to get one spare shard each.
In about one run in 45 of `TestTheOnlyCopyWithNoParityLeftComesBeforeTheRoomForBackups`, some pack still had none after twelve minutes.

**Cause.** A pack that has lost two shards is on four of the six nodes that are left, so only the other two can repair it. Both may fill up first, while the four have room.
The machine's load has no part in it. With one more pack, the test failed in 3 runs of 12.

| Option | Verdict |
| --- | --- |
| Choose successors by their room | Not built. It makes the failure rarer, but two nodes that were full from the start still cannot repair. |
| A full node moves other shards to cellmates with room, and then repairs | Built, with the calls that relieve a crowded disk. By itself it failed: the cellmates had repaired all other packs by then, so each held a shard of every pack and could accept none. |
| The same, and other takeovers wait while some pack with no parity can go only to full nodes | Chosen. With the one more pack, the test passed 12 runs of 12. |

Shards move only after repair has stood still for 40 seconds, and only those of packs that have parity left. On roomy disks nothing waits and nothing moves.

`TestFullNodesMakeRoomForPacksThatOnlyTheyCanRepair` fills two nodes on purpose, so that it does not depend on chance.

The room for four shards that the warning about repair leaves each node had been raised from two after the same run. It only moves the warning, and had no bearing on this bug.

## N28c

Fixed. That test's second case first stopped four of the eight nodes for a moment, while the twin was gone, and it failed with the fix too.
A cell that has lost its quorum cannot know that its log is current until it has met its twin. Until then it frees no shard (R16), so a move would gain no room.
That rule protects shards that a newer log may know, and stays for all that a node finds on its disk.

But a cell that has reached its high-water marks, packs included and with no `accept-old`, lacks nothing that was acknowledged. It would trust its log on no better evidence once its twin was replaced.
So it now moves shards for a pack with no parity left, and for nothing else. A node frees only those that it has just offered and seen logged at their new place.

The cost falls on a cell that runs on images of whole machines, marks and all, beside disks that are right. Shards may then move to a disk that is later taken away, which takes a pack without parity and full nodes as well.
`TestACellThatRestartedWithoutItsTwinMakesRoomForPacksWithNoParity` has that order of faults.
