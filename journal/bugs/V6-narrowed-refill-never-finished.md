# V6: A site that refilled with three nodes down filled up for good

Fixed, with [F50](F50-copies-took-the-room-that-widening-freed.md).

**Found by** a tester of storage (a model).

**How it showed.** A site at 88% stored its copies as 4+2 while three of twelve nodes were down. It filled up, and stayed short of some packs after they returned.

**Cause.** Recoding waited for the site to be whole and for room to spare. Only recoding could give either.

**Fix.** A cell that is copying widens its narrowed packs meanwhile. It writes them into the headroom, which copies leave alone while there are narrowed packs, and compacts whenever that is used up. It takes the packs of the fullest nodes first.

**What failed.** Widening in the order of age stopped after a few packs. Each one adds a shard to four nodes that did not hold it, and three of those ran out of room while others gained.

**Cost.** Such a cell compacts more often, and its copies lose up to 1 GiB of headroom on each node. A cell that 0.6.0 has already filled this way has used that headroom, and may need more nodes or disk before it moves.

**Test.** `TestACopyThatNarrowedPacksHaveFilledGoesOnOnceTheyCanBeWidened`.
