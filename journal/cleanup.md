# Cleanup beside running backups

## The problem

A deduplicating store loses data when cleanup decides that a chunk is unused just as an upload decides to use it.
The nightly window has no quiet moment in which to lock uploads out, and clocks may be wrong by years, so neither a
lock nor a grace period will do. Erased bytes must also leave the disks by a deadline, with nobody watching.

## How others do it

| System | What protects a chunk in use | Where that gives way | Here |
| --- | --- | --- | --- |
| restic, Borg | A lock that keeps backups out | A lock that is taken to be stale: a restic client woke after a prune and saved a snapshot of missing data | No lock. An upload that was ended cannot commit (R7) |
| Docker's registry | A read-only store during collection | A push meanwhile; a cache that still names swept layers | Cycles wait for uploads (R9). An index hit counts only once it is claimed (R10) |
| Git, Kopia | The age of an object | A writer slower than the grace period; in Kopia, overlapping runs are suspected | Epochs in place of hours. A cycle touches a pack once (R11) |
| Proxmox | Access times, back to the oldest writer | Storage that drops access times | Marks come from logged refsets, and are complete or not used |
| Duplicacy | Two steps, and a wait for each known source | A source's first upload, which nobody knows of yet | Begin is logged before any claim (R4, R9) |
| Data Domain | Live bits, from a scan of containers | No loss known to us | Slots give dense bits with no perfect hash to build |
| HYDRAstor | Counts, epochs and undelete markers | No loss known to us; it costs up to 30% of backup speed by default | The nearest relative. Marks are worked out anew, so no count can drift |
| Symantec's prototype | Marks kept by group of backups | No loss known to us | Generations, grouped by when locks end |

The price of having no clock is that one dead cell stops its site's cleanup. That is reported, and never skipped.

## Choices

**A sweep entry states marks, not new states.** An entry that said "reclaim slot 7" would be wrong if a rescue were
logged between the leader's snapshot and the entry. It says "no root reaches slot 7", and the state machine works
out the rest from the state at that moment. Stale views and deposed leaders then need no fencing of their own.

**Marks are fetched, not sent.** Sending needs each receiver to remember, across changes of leader, whom it has
heard from in full. When the sweeping leader fetches, "I have heard from every cell" is a function that returned,
and a new leader simply calls it again. A cycle logs two entries in cell 0, and an epoch and a sweep in each cell.

**Unions are a leader's cache.** Logging them would make 16 replicas apply and store data that one can work out.
The cost is a cold cycle after each election, measured below. They are kept encoded and split by destination cell,
so a warm cycle sends them as they are. Merging all generations into one set first would touch every locked pack
each cycle, which is the work that generations are there to save.

**Draining looks at each old upload once.** The obvious loop asks for the oldest epoch after every catalog event.
With 50,000 uploads open, that is a scan of all of them for each one that ends. New uploads take the new epoch, so
the list of old ones only shrinks: it is taken once, and its head is waited for.

**A repeated registration returns the first one's cycle.** Returning the present cycle would tell a gateway that
slots are live which a cycle may have condemned in between.

## Bugs that the tests found

A deposed leader's marking ended with "context canceled", which is not an error that callers retry, so a change of
leader could fail `gc --wait`. Any failure in a term that has ended is now Unavailable.

The leak test, in which six clients back up the same new files at once, once left 8 second copies that no cycle
could remove. The first guess was the link cut just before it, but a loop without cuts showed the same in 1 round
of 43. A lookup could find a new ref in the index's second copy before the primary had heard of it; the upload used
that ref, and a rival then won at the primary. Such a lookup is now a miss. The loop then ran 44 rounds clean, which
alone proves little; `TestALookupNeverNamesARefThatHasYetToReachThePrimary` fails without the change.

One nightly run on an overloaded machine sat in cleanup for 90 s after its last commit, and was stopped. The cause
was not confirmed. One that fits: a Begin whose answer was lost was repeated under a new ID, and the first upload
then held the cycle for its whole timeout. Begin now carries a nonce, so a repeat at the same site finds its upload.

## Measurements

All on one 32-core AMD EPYC machine that other work shared.

| What | Result |
| --- | --- |
| Two billion slots, 3.9 million packs, 258,000 backups, 50 cells in one process, logs in memory; load average 4 to 8 | Cold cycle 3.7 s, 24.5 million (backup, pack) pairs, 1,704 log entries. Warm cycle 0.66 s, no pairs, 102 entries. 5.6 GB of memory |
| 200 million slots in one cell | Cold 1.5 s, warm 0.72 s. A cell's sweep scans its directory on one core, which is most of a warm cycle |
| Marking 260,000 backups of 12 packs each from nothing (`BenchmarkMarkFiveNights`); load average 50 | 1.1 s on one core, 0.56 s with four tracers. Most of it is the map lookup and the OR for each pair |

The warm cycles read no pairs because nothing was erased between the two. After an erasure the young generation is
read again in full; with 90% of the backups locked that is under a tenth of the pairs
(`TestLockedGenerationsAreNotTracedAgain`). Splitting the young generation by age would cut that further. It was
not built: about a second of one core is under 1% of the nightly window's 160 core-seconds.

The first row's 1,704 and 102 entries were a mistake, found when a later run logged 852 and 852. The first cycle condemns and the second reclaims, so both list every pack that has garbage, and 1,704 is twice 852.
The build that gave the figures (453f9e0) sometimes ran two cycles in its first timing, which left the second with nothing to sweep: at 150 million slots, two of four runs logged 304 and 102, and the others 152 and 152.
2c308be logged 152 and 152 in four of four. So nothing has grown, and that row's times are for two cycles and for an idle one.

### Real against generated

A real store of small backups once cost 400 to 770 ns a slot, and the generated one 7.5. The suspicion was that logs in memory flatter. But marking reads (backup, pack) pairs, not slots,
and the real store had 0.9 of those for each slot against 0.012. The generator got a second shape, copied from the real store, and a leader now logs its cycle's time, which before had to be guessed from `gc --wait`.
With the same shape [the two agree](figures-0.3.0.md#cleanup) within a factor of 1.2 to 2.3. A profile of that shape is flat: 220 ns of CPU a slot, spread over reading, the map and the OR. It was left as it is.

## Each rule taken out once

Each line is one small edit to the real code, after which the tests were run. Names in capitals are the broken
variants of the Promela model of the sweep. "The race" is `TestPromise4_CleanupRacingBackups`.

| Edit | Tests that failed |
| --- | --- |
| NO_DRAIN: mark without waiting for old uploads (Duplicacy, Proxmox, Docker) | `TestR9_CycleWaitsForAnUploadThatNoRootCovers`, `TestR9_FreshPackSurvivesUntilItsUploadCommits`, the race, one more |
| SWEEP_REPEATS: touch a pack twice in a cycle (Kopia) | `TestR11_RepeatedSweepDoesNotReclaim` |
| Apply an entry of a cycle that has ended | `TestR11_SweepOfAnEndedCycleIsIgnored`; the race hung |
| Reclaim without condemning first | 12 tests |
| NEVER_RECLAIMS | 15 tests |
| NO_RESCUE: grant a condemned slot without logging (Git) | `TestR10_CondemnedSlotIsRescuedAtBothSites`, the race, two more |
| Ignore a rescue's result | `TestR10_RescueThatLosesToTheSweepIsAMiss` |
| Grant a reclaimed slot (Docker's cache) | `TestR10_SlotReclaimedAtEitherSiteIsAMiss`, the race, two more |
| ANY_REPLICA_ANSWERS | `TestR10_ReplicaBehindTheEpochDoesNotAnswer` |
| Call a pack unknown without catching up | `TestR4_OnlyTrulyUnknownOrLostPacksMiss` |
| PARENT_NOT_HELD | `TestR3_ParentErasedDuringAnUploadStaysPinned` |
| Checkpoints are not roots | `TestR12_LongUploadKeepsItsChunksAndLetsCyclesRun`, the race |
| FENCED_MAY_COMMIT (restic) | `TestR7_UploadThatWasEndedCannotCommit` |
| NO_FINAL_CLAIM: the gateway trusts a grant from before a renewal | On a real cluster, `TestPromise4_CleanupIsSafe/R4`: a backup of a reclaimed chunk committed |
| Skip a cell that does not answer | `TestR9_DeadCellStallsTheCycle`, the race, two more |
| Skip an unreadable root | `TestR9_UnreadableRootStopsTheCycle` |
| Take the cells from the map, not from the cycle's record | `TestR9_JoiningCellIsListedBeforeItTakesUploads` |
| Keep a union after a loss; miss some gains | `TestGenerationsGiveTheMarksOfAFullTrace`, for each |
| Mix pages of two snapshots | `TestR9_MarksComeInBoundedPagesOfOneSnapshot` |
| A repeated registration returns the present cycle | `TestRepeatedRegisterVouchesForNoLaterCycle` |

The race did not catch SWEEP_REPEATS. Its sweeps fit in one entry, which also ends the cycle, so a repeat is
refused as late before R11's check is reached. Only a cycle of several entries needs that check.

RENEW_IN_ONE_STEP has no edit of its own. Here a renewal is one step by design: the client has no claim in flight
during it, and a grant that it leaves out all the same is older than the new epoch, so it is claimed again. That is
the check which NO_FINAL_CLAIM takes out.

## Marks beyond memory

A leader kept a map of every pack that its roots reach, and a second of every pack that it sweeps. The sizing page put that at up to 270 GB.

Marking is now an external sort. A tracer's set becomes a sorted run at 65,536 packs, sixteen runs are merged into one, and pages past the first 16 MiB go to disk under a checksum. The sweep takes
131,072 packs at a time, and fetches only the pages that overlap them. A page that the disk refuses stays in memory, since it is cleanup that empties a full disk.

| Option | Why not |
| --- | --- |
| Trace all refsets again for each range | No disk is needed, but the time grows with the square of the store. |
| A scratch Pebble store with a merge operator | Each erasure throws a generation's marks away, which there is a range deletion and a compaction, and a small cluster would pay for a third database. |
| Merge the runs as they are served | The sweeper joins them anyway, so the pages go as they are. |

`bench cycle --cells 1 --dir DIR` keeps the records in a node's own store. These ran on a machine with a load of 100 to 200, so the times say little, and the page cache was not limited.

| Slots | Packs | Records on disk | `GOMEMLIMIT` | Peak memory, cold and warm | Seconds |
| --- | --- | --- | --- | --- | --- |
| 0.6 billion | 1.2 million | 227 MiB | None | 317 and 315 MiB | 10 and 5 |
| 6 billion | 11.7 million | 2.3 GiB | 200 MiB | 403 and 476 MiB | 344 and 196 |
| 12 billion | 23.4 million | 4.5 GiB | 400 MiB | 494 and 571 MiB | 338 and 388 |

A heap profile at two million packs gave cleanup 40 MB of 240. The rest is the store's own buffers, which are bounded, and its filter, which takes a few bytes a key. Both limits were below the peak, which kept the collector busy. So twenty times the packs take under twice the memory, and the largest run has eight times as many records as memory, against an aim of ten.

Those runs could use the machine's page cache. `BenchmarkBeyondMemory` in `bench/cycle` reads the tables and the marks past it, through 16 MiB of cache that count towards the peak. With `GOMEMLIMIT=490MiB`, on four threads of an overloaded machine:

| Packs | Records on disk | Peak memory, cold and warm | Seconds |
| --- | --- | --- | --- |
| 2.7 million | 533 MiB | 486 and 474 MiB | 16 and 9 |
| 27.3 million | 5,384 MiB | 490 and 532 MiB | 331 and 214 |

The larger has 10.1 times its peak. That is what Go's runtime held, without the program's own pages, and writes still pass through the kernel's cache. Its live heap was about 330 MiB, and both runs took what the limit allowed.

Two things still follow the store: that filter, which a node builds in the background after each start, and the set of all refs that `check` verifies. A node's compaction now [works in parts](starting-a-full-disk.md#compaction-in-parts).

## Check reads each node once

`check` walked every backup's whole tree: 20 GiB of reads for a store of 155 MiB. It now remembers what each subtree reaches, and takes a source's backups in turn. For 2 and for 20 nights of a tree with a million pointers it reads 119 and 129 MiB at both sites together.
A cache of the nodes themselves would have been a hundred times larger, and would still have parsed every tree. The commit's survey by differences would have served too, but it reads each changed node twice, and `check` is there to catch that code's mistakes.

## The exact rules

When a client has crashed or been killed, cleanup waits until the cluster ends its upload. That usually takes a minute, or a quarter of the upload's age if that is more. It takes the whole upload timeout if the node that the client last called has restarted, or if its cell had over 256 uploads under way in the last minute. A client that is asleep, cut off or without power has not closed its connection, so it has the whole upload timeout.

Each site looks for work every cleanup interval (10 minutes), or every quarter of the compaction deadline (7 days)
if that is shorter. It starts a cycle only if a cell has changed, holds condemned chunks, has an open upload or has an erasure that has not been through two cycles, so
an idle cluster writes nothing.
