# F50: Copies took the room that widening had freed, and a refill stopped

Fixed.

**Found by** a run of CI, in V6's test. It then failed 12 of 41 runs.

**How it showed.** A site that was refilling widened three packs, and then stood still with no backup copied.

**Cause.** Widening a pack takes room on ten nodes, and frees more on the six that held it. The nodes that had been down hold few narrowed packs, so they only lose. They would have moved shards to the others within seconds. But the next copies were narrowed to fit on just those others, and came first. With three nodes full nothing could be widened, and the next try was ten minutes away.

**Fix.** A narrowed copy leaves each of its nodes enough room to take over what a cellmate has borrowed. Widening waits for those moves between its rounds, and tries again within a minute if it found no room.

**Cost.** While a refilling cell has narrowed packs, further narrowed copies leave up to 2 GiB free on each node, where they left 1.

**What failed.** V6's fix took the packs of the fullest nodes first. That cannot help a node that holds none. Its test was not repeated enough to show that it passed by the luck of placement.

**Test.** `TestACopyThatNarrowedPacksHaveFilledGoesOnOnceTheyCanBeWidened`, unchanged.
