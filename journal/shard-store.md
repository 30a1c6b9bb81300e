# The shard store on a node

All figures come from one ext4 disk on a machine shared with other heavy work, so processor time is
more telling than wall time.

## Writing

A night writes shards of a few KiB by the tens of thousands, so they are appended to segment files and
synced in groups. Small and large shards have separate files, so that a small one never waits for a
large one's sync.

48 writers of 1 MiB pieces, syncing every 2 MiB, 1.6 GB in all; two runs:

| | MB/s | Processor seconds |
| --- | --- | --- |
| Buffered | 3,758 and 4,596 | 0.78, 0.72 |
| Buffered, preallocated | 5,630 and 5,580 | 0.62, 0.60 |
| Buffered, with early writeback | 4,433 and 4,481 | 0.96, 0.91 |
| `O_DIRECT` | 2,729 and 2,071 | 0.43, 0.48 |
| `O_DIRECT`, preallocated | 2,551 and 2,612 | 0.38, 0.41 |

We guessed that `O_DIRECT` would win. It halves the rate here, and the first read then misses the
page cache. Preallocation did not carry over to the store itself: four alternating runs of
`BenchmarkPut` gave 3,090 to 3,497 MB/s without it and 2,653 to 3,427 with it, so it is not used.

16 writers of 20 KB, syncing each write:

| | Time for a write | Processor time for a write |
| --- | --- | --- |
| Growing file | 1.4 ms | 173 µs |
| Preallocated | 1.2 to 1.3 ms | 139 to 152 µs |
| Zeroed beforehand | 0.6 to 0.8 ms | 106 to 125 µs |

Zeroing writes every byte twice to save under a millisecond of a 200 ms budget. The count of syncs
matters more, so a busy node syncs small shards at most every 10 ms.

## Taking dead bytes off the disk

A few dead bytes are now [wiped in place](compaction.md).

Pieces of dead chunks are scattered, so changing files in place looked far cheaper than copying what
lives. It is not. 2 GiB in 128 files, 64 at once, each synced:

| | Seconds | Processor seconds |
| --- | --- | --- |
| Copy every file and remove the old one | 0.88 and 0.74 | 1.45, 1.47 |
| Zero 500 bytes in each 128 KiB (0.4%) | 0.73 | 2.84 |
| Zero 500 bytes in each 32 KiB (1.5%) | 3.86 | 8.89 |
| Zero 5,000 bytes in each 40 KiB (12%) | 2.32 | 9.33 |
| Punch out 5,000 bytes in each 40 KiB | 3.72 | 11.73 |
| Only remove the files | 0.17 | 0.27 |

One node after five nights had a hole for each 28 KB. Copying wins there fivefold, frees the space,
and needs no rule for a torn write. So segments are only ever rewritten. The limit that remains: a
`gc --wait` that finds dead chunks in every segment writes all that lives again, three times its size
over both sites.

For the 2 GiB image with 3% of its pages changed, that is 3.1 GB written to free 0.23 GB. It took the
nodes 3.9 to 5.7 processor seconds, and 1.4 to 2.7 s of wall time at loads of 70 to 500. At the best
write rate measured above, 5.6 GB/s, it cannot take under 0.55 s. Half the fastest peer's time is
0.37 s, so this disk rules that target out unless `gc --wait` leaves erased bytes behind.

## Orphans

A shard that is written but never logged must go, but only once its writer can no longer log it. Each
shard records the log index at which it was begun. A node that finds one without a place raises the
log's fence past it, and the log then refuses that writer, which starts again.

## Faults on real processes

Sixteen nodes, with one client backing up 20 KB and another 6 MB in a loop, at a load of about 400.
One run each; no backup failed. The slowest backup, in ms:

| Fault | 20 KB | 6 MB |
| --- | --- | --- |
| None | 164 | 240 |
| A node killed | 193 | 319 |
| A node of the client's site paused (two runs) | 1,243 and 1,361 | 1,175 and 1,415 |
| A node of the other site paused (two runs) | 1,093 and 1,151 | 2,094 and 1,199 |

The stalls come in steps of about a second, which is how long a connection waits for a silent node.
Each node finds that out for itself, and calls to the other site are not hedged, so one backup can
probably meet it twice. With a kill and two pauses within two seconds, the slowest backups of four
runs took 1.3, 3.4, 4.2 and 7.3 s.

A node that had lost its 283 MB of shards was restarted and healthy again in 3.2 s, and another in 3.1 s.

## Bugs that tests found

- A node that restarted every ten minutes never compacted: the deadline was checked only after the
  first wait.
- A pack stayed lost after its lost chunk was reclaimed, because no shard was missing to prompt a look.
- After repairs, `gc --wait` left one segment behind on a real cluster. The likely cause is a repair's
  copy that had no place and was too young to fence. A thorough compaction now waits for such shards,
  three seconds at most, and the test passes.
- Files removed or cut short under a running node went unseen until a read or the weekly scrub. Health
  reports now compare file sizes. This one was found by reading the code.

## The nightly window

At a fifth of the night's size, on a machine with a load of about 200, one run each (e24ad85 against
the same tree without it):

| | Before | After |
| --- | --- | --- |
| Shards on one node after five nights | 16,578 | 8,221 |
| All nodes' processor seconds in night 5 | 44.8 | 39.9 |
| Of those, writing and syncing shards | 1.23 | 0.91 |
| Of those, rewriting segments | 1.49 | under 0.2 |

- A shared pack used to stay open 2 ms for each flush under way, which left under two backups in a
  pack. It now stays open up to 25 ms, and leaves at once when nothing else is being flushed.
- One dead chunk in fifty still puts a hole in nearly every segment, so a `gc --wait` during the
  window rewrote the whole store. Compaction now rests eight times as long as it works while the node
  serves backups or restores. That work is put off, not saved: chunks are reclaimed inside the window,
  and most of their bytes leave the disks just after it.

### One shared pack, whatever the lifetime

The design keeps locked backups' chunks in packs of their own. One backup in twenty is locked, so a third to a half of a night's
packs held one or two backups, and each still cost twelve shard writes and two log entries. The separation saved no rewriting:
a node drops dead chunks one by one, both kinds already shared its segment files, and a locked backup inherits most of its
chunks from packs of unlocked ones. The price is that a pack which stays for seven years is touched by more sweeps, until its other chunks have died.

`bench night --scale 0.2 --at-once 1024 --nights 3 --no-cleanup`, seeds 61 to 63, alternately, on 20 cores at a load of over 200:

| | Apart | Together (e7f568b) |
| --- | --- | --- |
| Packs at a site | 3,062, 3,123, 2,934 | 2,044, 2,033, 1,871 |
| Night 2: nodes' processor seconds | 17.2, 18.6, 16.1 | 15.4, 15.1, 16.3 |
| Night 3: the same | 18.9, 20.1, 17.0 | 17.1, 18.0, 16.6 |
| Night 2: median backup, ms | 160, 159, 141 | 146, 143, 145 |

Timers showed where an append's 62 ms go in the quietest run: 13 waiting for the pack to leave, 20 on the link, 10 for the
slowest of six shards, and 15 to log the pack. A shard spends 3 of those 10 in its lane. So the lanes have little latency to give:

| Attempt | Result |
| --- | --- |
| No gap between a lane's syncs | 1.4 ms less in the lane, 14% more syncs, and no change in the slowest of six |
| That, and packs that leave after 20 ms or 256 KiB | Twice the packs and syncs, and slower backups, though the machine was busier too |
| Logging the pack while its shards are written | Not built. It would save up to 10 ms, but the directory would name shards that may never exist. |

## Reusing the memory of requests, and the data it spoilt

Nodes spent about a sixth of a large backup allocating and collecting request bodies. fbb02d5 let a
handler declare that it keeps nothing of a request once it has succeeded, and used that for shards,
for packs sent to the twin, and for a client's put. The gain is unproven: two alternating runs on an
overloaded machine cost 32.2 and 36.9 processor seconds before, and 34.4 and 29.6 after.

A minute earlier, 094e2de had made a small put return before its flush. The two changes merged
cleanly, and their packages' tests passed. Together they let a later request overwrite chunks that had
passed R1 but were not yet coded. Both sites stored the wrong bytes under right checksums, and the
backup committed. A run of backups under faults found it: 4 of 25 sampled backups would not restore,
at either site. The client caught the wrong bytes. `check --read-data` did not, since it tests shards
against their checksums and does not decrypt files.

A client's put no longer gives up its memory (1b8f232). And since R1 speaks of the very bytes that are
stored, `Append` now takes a checksum, which each site compares after it has coded the pack. A mistake
of this kind, or a bit that flips meanwhile, fails the backup instead.

## Wrong bytes under good checksums

`check --read-data` named the backups hit, and did no more. `internal/node/damage_test.go` showed the rest: a good copy
at the other site was never used, and another source's next backup got an index hit on the wrong chunk, committed, and
would not restore. A wrong parity piece was not seen at all, since reads join the data pieces. It came out only after
repairs had spread it.

| Option | Why not |
| --- | --- |
| Drop the slot's pieces, and let ordinary repair fetch them | Repair has no key, so it would copy the twin's wrong bytes back. And a checker with bad memory would destroy good copies. |
| Mark the whole pack lost | The audit finds six sound shards and takes the mark off. It also stops the sharing of up to 4,095 good chunks. |
| Each node rebuilds its shard from the others | While some are mended and some not, any four give garbage. |

So the check, which has the key, picks the copy that opens, and each node swaps that chunk's piece in its own shard. Bytes
are given up only for bytes that opened. What cannot be mended is listed in the pack's record, slot by slot, and a claim
misses it. A slot is listed only if it is stored under the pointer's ID, or under none: otherwise one tree with a wrong
key could stop everyone from sharing a good chunk. The check also tests all six pieces against the code.

A restart used to choose between two copies of a shard by length and by the order of the folder's listing, which could
have brought the wrong bytes back. It now takes the one begun later.

## Two copies of one shard

Two faults were found by reading, and then shown by tests.

- **A pack stored again after its removal.** A store call that outlives two cleanup cycles registers the pack afresh. A
  node whose replica still showed the old, half-trimmed pack cut the new shard down to match. Comparing the shard's
  `begun` with the replica's index leaves a gap, since a writer reads its index before it looks for the pack. So a node now
  passes a barrier between listing a shard and cutting it, and a cut applies only to the copy that was listed. The price
  is that a cell without a quorum cuts nothing, but it trims nothing either.
- **A failed sync, then a restart.** Linux marks the pages clean after a failed sync, so the next start read the copy from
  the cache, synced it without error, preferred it, and compacted the real one away. Wiping the tail after the failure
  would miss a process that is killed first. A start now writes each segment without a footer over itself, and syncs
  that. If it cannot, those shards count as damaged: they are still served, and are repaired.

## One meter

Compaction judged a node busy by its shard calls, and repair by a meter in each service. A node now has one meter, fed by
the calls that clients wait for and by each new backup in the log. Shard calls no longer count: repair makes them too,
and would have given way to itself.

## Lost, or only not here yet

With three disks emptied, a read found under four pieces on nodes that all answered, and called the chunk lost. A
restore with `--site` then left files out and said so, seconds before repair brought them back. A read now fails as
unavailable unless repair has marked the pack lost, or the twin cannot be asked. Fetching from the twin instead would have
broken `--site`, which drills rely on. Always answering "unavailable" would have kept a restore from saving the other files when the other site is gone for good.

`check` had the same fault, and a worse result: it marked the backups damaged, and the mark outlasted the repair. It now waits
up to 30 s for the repair, and otherwise says that it could not finish.

## Lost, or dead

Each site reclaims by itself. A repair that needed the twin for a chunk which the twin had already reclaimed marked the pack
lost. `status` then showed a false `lost_packs`, and the other nodes put off their repairs for up to 10 minutes.

Now the node asks for the twin's record. If the twin keeps none of the missing slots, the node rebuilds its shard without them
and remembers that it may. No claim can get such a slot, since a claim needs both sites. If the twin lacks the whole pack, the
pack may be on its way there, so the node asks again at doubling intervals.

| Option | Why not |
| --- | --- |
| Log the slots as reclaimed here too | One site's mistake would then destroy the other's last pieces. Old replicas would also apply the entry differently. |
| Trust the twin's record alone | A replaced site records as reclaimed what it could not copy, which would hide a real loss. It now tells its twin first, and that mark stays. |

## Small packs stay as they are

They are now [merged](compaction.md#merging).

`bench storm` after 30 nights, on a shared machine at a load of about 60. Two runs at each size; the disks were read after the second.

| | 200 servers, 22 MiB | 100 servers, 547 MiB |
| --- | --- | --- |
| Packs at a site, and their median size | 2,175; 8.8 KB | 3,689; 86 KB |
| Bytes in packs under 256 KiB | 98% | 52% |
| Disk spent on each shard's fixed 119 bytes | 2.3% | 0.3% |
| Pack reads for each MiB, fresh | 26 and 28 | 3.2 and 5.0 |
| The same, aged | 108 and 137 | 9.1 and 9.3 |
| Nodes' processor seconds, fresh | 0.9 and 1.0 | 2.4 and 2.6 |
| The same, aged | 1.2 and 1.3 | 4.1 and 4.1 |
| Aged time over fresh | 0.88 and 1.22 | 1.01 and 0.83 |

Merging could win back at most that disk, and the aged storm's extra processor time. It would get less: a backup's chunks
would still lie apart, among other sources'. Wall time shows no cost above the noise. Refs never change, so each pack
would keep its record in the directory, which is the limit at scale. And a merge moves shards between nodes under a log entry, where compaction today
asks nobody. So it was not built.
