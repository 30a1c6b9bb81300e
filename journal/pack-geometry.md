# A geometry for each pack

## The problem

Two sites at 4+2 take 3.05 bytes of disk for each byte. At 8+2 they would take about 2.55, which at real size is 2,000 of
12,000 disks. Shard headers and the directory's stripes have always recorded the counts, but the code used constants, and
refused any other header.

This step makes the geometry a value. [Wide packs](wide-packs.md) is the next step, which chooses a wide one.

## What is built

`pack.Geometry` is 4+2 to 12+2. It comes from a shard's header in `formats/pack`, and from the pack's record in the stores:
reads, R19's poll, R21's verdict, pooling, repair and its reserve, mending, relief, merging, revival and a refill.
Compaction, wiping and scrubbing needed no change outside the format, since they see only headers.

| Decision | Why | The other option |
| --- | --- | --- |
| Parity is always two | Health, listings, the count of doubtful disks and every quorum rest on "any two nodes". They stay true for every pack. | A free count of parity shards would make each of those a question about all packs. |
| An entry has `ceil(32/D)` bytes of the ID, in shard versions 3 and 4 | It is the rule for chunks, and gives 4+2's entries as they are. An entry of 8+2 has 12 bytes, so a chunk's tables take 120 bytes against 96. | Entries of 16 bytes would take 160, and pad half of each ID with zeros. |
| Zero is no geometry, and nothing suffices for it | A caller that forgets to pass it gets "cannot be read". This caught a second constructor of new packs on the first test run. | With zero as 4+2, a forgetful poll would call a wide pack readable on four pieces, and a backup saved. |
| The sender of a pack names its geometry | The sites pool pieces, so they must code alike, and their maps may differ for a while. The fields are left out for 4+2. | Each cell could choose. |
| A chunk keeps its geometry | Each site merges by itself, so only packs of one geometry are merged. A copy takes its model's. A merged member has no stripe, so the twin describes it with that of its merged pack. | Merging small packs into wide ones at one site would silently end pooling for them. |

Pieces of two geometries are never mixed: a read ignores a shard that disagrees with the record, pooling ignores such pieces,
and adding them to a stored shard is refused.

A refill asks how much room the sixth roomiest node has. That is too hopeful for ten shards, and a copy that does not fit
would leave orphans on nearly full disks. So a wide copy asks again for its own count, at one small call to each node.

`repair/geometry_test.go` runs 4+2, 7+2 and 8+2 in cells of twelve, with the real stores on disks in memory, but without Raft or sockets.
Five mutations each failed a test: R19 counting to four, R21 counting to four, a member described as 4+2, a merge into 4+2, and no second
question about room. One test was wrong at first: it expected relief to move a shard of 8+2 out of a mixture, though two or three moves were enough.

## What it costs 4+2

Nothing beyond the noise, but for one row that is discussed below. This was a shared machine where one program's runs differ by a factor of two. Medians of alternate runs, in MB/s:

| | Before | After |
| --- | --- | --- |
| Split: 1 KiB chunks, 32 KiB | 3,915, 8,153 | 3,846, 8,962 |
| Join: 1 KiB, 32 KiB | 2,017, 6,712 | 2,049, 6,654 |
| Join without two data shards: 1 KiB, 32 KiB | 2,771, 5,399 | 2,397, 4,910 |
| The same at 1 KiB, with `GOGC=1600` | 2,169 | 2,253 |
| `BenchmarkAppend`: small, large | 156, 675 | 163, 695 |
| `BenchmarkRead`: large, fresh, aged, root | 2,860, 685, 108, 34 | 2,790, 652, 112, 36 |

The third row was 10 to 13% slower in three series at 1 KiB. We blamed the division by a variable, and tried a shift for 4+2: 1,948 against 1,964, so it went.
The gap closes when the collector runs less often, and runs of 1,000 packs took 2.02 and 2.08 ms. That benchmark allocates every pack on a tiny heap, which a node's reads do not.

## The first plan for the next step

[Wide packs](wide-packs.md) says where it went another way, and what is still open.

1. **Format level 2** takes in versions 3 and 4. Today no guard ties them to a level: a node would store a wide pack if a node sent it one. It must refuse
   that below level 2. The level is stamped on a folder before such a shard arrives, so a release without it refuses the folder.
2. **The choice** belongs in `packs.emptyPack`, as a pure function of the map and the pack's size. Take 8+2 if both twins have 12 nodes that stay, and
   if the sum over racks of `min(2, its nodes)` is at least 10 with any one rack left out. A node without a rack is its own. Offer only 8+2 at first: each
   further geometry splits the pool of packs that can be merged. Use it only for packs of 2 MiB or more with large chunks, and never for trees or groups.
3. **A failed wide write falls back to 4+2,** so that a cell with six nodes up takes backups as today. The retry needs a new pack ID, since one site may have
   registered the wide one. Refs are handed out before the write, so this is the client's retry, with the cell noted as narrow for a while.
4. **Racks become a rule.** Placement only prefers emptier racks, and repair's successors ignore them. For a wide pack, both and hedged writes must keep to two shards a rack.
5. **Removals** are refused if they leave fewer nodes or racks than the cell's widest pack needs. That needs a count of packs by geometry in the directory's totals.
6. **Recoding,** for a smaller replacement, is a merge of one member into a pack of another geometry. The log already allows it, and refs stay. The twin must follow,
   and the sites cannot pool that pack until it has. A refill into a cell that is too small must recode as it copies; today it would fail with "too few nodes".
7. **Two corners.** A pack that both sites have forgotten is recorded again as 4+2, so wide pieces from a disk that comes back are kept but not used. And a sound shard
   of the wrong geometry is ignored by reads, but the audit and R19's poll count it. Neither can happen before step 2. Putting the geometry in the pack's ID would end the first, but would not survive recoding.
8. **Reports** that assume 4+2: the storm's count of pack reads, the real night's estimate of disk, and the sizing page. R19's wording says "four nodes".
9. **Measure** repair and the aged restore storm on slow disks. Each chunk is coded alone, so a read of 8+2 costs eight seeks where 4+2 costs four, and a repair reads twice the
   bytes for each one rebuilt. If the storm misses its hour, keep packs narrow once they have been thinned. Then run the recorded check on mixed geometries.
