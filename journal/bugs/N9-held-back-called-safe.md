# N9: A held-back backup was called safe, and disk swaps lost its key

Fixed. Its key is repaired like any other's, and `status` says that data is at risk.

**Found by** a tester of 0.5.0 under faults (a model).

**How it showed.** While a locked backup was held back, `status` said "No data is at risk" and "Wait". Five disks were then swapped one at a time, and the key was lost for good.

**Cause.** A held-back record lies inside a tombstone. Key repair, the scrub and the bar against late shards all took it for removed. The advice knew only of nodes and shards.

**Fix.** `catalog.Kept` returns a record that is live or held back. The key service reads only that, and a `revise` writes it back where it came from. The special case that kept leaving nodes waiting is gone, since the key now moves off them. If the key is lost all the same, that is logged and shown. Packs needed no change: their refs were roots already.

`status` counts held-back backups, gives the risk and the step, and an alert fires.

**Tests.** `heldback/guard_test.go` empties all eight disks in turn, after the other site's cleanup has taken the chunks. `TestR13_AKeyThatIsHeldBackMovesOffNodesThatLeave` replaces the test that demanded that such nodes stay.

**What is left.** The first test of a lost key emptied five whole disks at once. The cell then rebuilt itself from its twin, forgot the backup and was healthy. That is more than one copy can survive, but only the trail's `held-back` entry tells of it.

**Cost.** None.
