# S16: Chunks were stored twice for as long as a lock lasted

Partly fixed. With up to three nodes of a cell and its twin down, no chunk is stored twice; with two down at each site, a twenty-fifth as many are.

**Who found it.** The review of 0.4.0.

## How it showed
With one node down at each site, each backup of data that was already stored sent a sixty-fourth of it again. The copies stay while any backup uses them.

## Cause
Each entry of the index was on one node at each site. With both down, a lookup missed.

## Fix
A standby index keeps every entry on a second node at each site. It is the same service with another layout, gets every change, and is asked only about rows that
the first cannot answer. The index is a hint, so neither can lose data.

## Open
- With two nodes down at each site, one entry in 784 has no owner up, in cells of eight. A second standby was built, and passed the known bug's test. It was taken out again, since it
  wastes more space than the bug: 58 bytes at each site for every chunk and for good, against 125 on average, at the default chunk size, only for each chunk that is sent again during such an outage.
  It also took 22% more of the nodes' processor time in `bench night --scale 0.04` (two runs each, on a busy machine).
- Backups that share new chunks and are parked at both sites of a cut each keep their own. Neither site can know of the other's copy, so no rule before the commit can prevent it.
- A race can still leave two copies while nodes stall, though [seldom](../slow-winners.md#figures). These ways were seen before the last changes there, and none of those closes them:
  - The loser stalls between its last look for the winner's pack and its replacement, or that look gets no answer in a second. The winner commits meanwhile.
  - A hub is silent or demoted, and the racers go to different ones. The spare has heard of no race.
  - A loser runs out of time, or of its two rounds, on the copy that has displaced the first.
- By reading, three more are left. A slow winner may get no answer from either site's hub in a second. A query, or a group of under 0.4 s, may claim a copy that has just been displaced.
  And one racer may go on without a late hub, while its record goes to another node than the hub that did answer, as it does if that is in the racer's own cell or rack.
- Copies that exist stay until their backups go. Pointing a second copy's slot at the first was rejected: marks, repair and both sites' directories would have to follow
  the pointer across cells, and a mistake there frees live data.

## Tests
`TestChunksAreKeptOnceWithNodesDownAtBothSites` in `internal/node/tests`, which fails without the fix.

`TestLaterBackupsConvergeOnOneCopyOfWhatAFaultStoredTwice` needs its fault to store over twenty chunks twice. Its cluster's standby now cannot open. The fault and the assertions are the same.

## Cost
The index takes twice the disk, memory and writes, and twice the rows cross the link. A refill reads the packs' tables once for each.

## With hubs and tables
A large backup now [finds most chunks in their packs' tables](../index-hubs.md), and needs few owners. The known bug's test therefore saves the data again as small backups, which still show it.
The test of convergence first stores part of its data in packs too small to have a table, so that its fault still makes second copies. Both wait until the hubs have forgotten the first backup. Their faults and assertions are the same.

## Tables for the entries that have no owner
A query's chunks that no owner had answered for were then sought in the tables of the packs of its hits. That takes no space, and passed the known bug's test in two runs of two.
It was not kept. It misses a chunk whose pack has no other hit, and it was not built for groups of small backups. Its cost is unmeasured: while both sites' indexes refill, each query would read a table for every pack that it hits.

## Races on slow disks

Fixed. 0.7.0 has it. `TestUploadsThatRaceLeaveOneCopy` failed once in a full suite, with 48 second copies.

A small backup that lost a race for a chunk waited for the winner's pack until 0.4 s after it had joined its own group. On slow disks that group took longer than that, so it asked once, and then stored a second copy. It now waits as long again as its own group took, up to 5 s, as a large backup does. Groups of under 0.2 s wait as before.

`TestS16_SmallBackupsThatRaceOnSlowDisksLeaveOneCopy` failed in 22 of 64 runs without the fix, and in none of 64 with it. Its first two forms saved streams, which join no group, and never failed.

## Races with a slow winner

A loser gave up on a winner that was only slow, and both committed their copies. 0.7.0 has the same wait. [The fix](../slow-winners.md) has a page of its own.
Its tests are in `internal/node/tests/storage/slow_winner_test.go` and `internal/stores/index/late_test.go`, and each fails without it.
