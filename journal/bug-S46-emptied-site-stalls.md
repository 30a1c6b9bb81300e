# S46: An emptied site in a full cluster stalls short of the end of its copy

Open. The last backups stay at one site only; two attempts at a fix each left about half of the runs stalled.

**Who found it.** A tester of the fix of [S42](bug-S42-full-site-never-rebuilt.md).

**How it showed.** With disks of 60 MiB, west copied 87 to 98% and stopped with "the cell is full", in about two runs of three. A backup could not be read at west alone.
One or two runs of `gc --wait` ended each stall in which that was tried. A cluster that is nine tenths full copies at once.

**Cause.** There seem to be two.

- Many packs are pulled at once. Near the limit each places some of its six shards and fails, and those shards use up the room. A disk that stays full compacts only every ten minutes.
- The copy can fill the nodes unevenly. In both stalled runs of the test that were examined, with both attempts in place, one node held next to nothing while the others were nearly full.
  No shards moved to it: relief wants a gap (`leastGap`) that the test's disks of 800 KiB cannot have. Why the node was left out is not known; it may not have been alive yet when the copy began.
  So the test may stall for a reason that larger disks do not have.

**Failed attempts.** Neither was kept.

1. A full node compacts again whenever it has refused a shard of a copy. The test, waiting three minutes, still stalled in 11 of 24 runs. The tester's case on real processes passed 2 of 2, which is too few to tell.
2. On top of that, after a refusal the leader waits 30 s, and then pulls one pack at a time up to the first that is refused. The test stalled in 20 of 40 runs.

**Left to try.**

- Run both attempts many times on disks large enough for relief, and give the test such disks.
- Have the copy wait a little for all of the cell's nodes, and find out whether placement passes over one that came late.
- Let relief move shards across a smaller gap while the cell is copying.
- Have the writer of a refused copy take its shards back, or ask six nodes for room before it sends any.

A thorough compaction of the whole cell after each refusal was not tried: it would also drop the shards that `sparesUnknown` keeps during a copy.

**Test.** `TestKnownBug_S46_AnEmptiedSiteOfAFullClusterFinishesItsCopy`. It waits one minute, and showed the stall in 8 of 20 runs, so neither attempt did better than no fix.
