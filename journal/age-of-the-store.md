# Cleanup's share, and the age of the store

The aims were a cleanup that adds 5% to the window, a 100th night within 10% of the second, and memory and descriptors that level off. All runs were on 16 nodes, on five cores of a busy machine, one each.

## Cleanup's floor is not in its cycles

At `--scale 0.02` the last backup waited 2.4 s for cleanup. I had expected sleeps in a cycle, and found none. The logs showed both cycles ending within 0.4 s, and `gc --wait` on the idle cluster took 0.25 s.
The cycles began five seconds after the cluster's first, which fits R15: a new leader waits that long before it acknowledges an erasure, and so short a benchmark starts its last night sooner. That wait stays.

On 1,000 nodes `gc` ended about 10 s after the window, since compaction gave way for 0.2 s for each cell. It took the nodes 20 to 58 CPU seconds more, which the window's figure leaves out. It [now ends](stints.md#the-figures) 1 to 2 s after the window.
What cleanup adds to the window over ten pairs of runs was not measured.

## A hundred nights

`bench night --scale 0.03 --at-once 320 --nights 100`. The machine's speed drifts, so the figures in brackets are the nodes' CPU over the generator's. The first run was profiled, and the second has other changes too.

| Nodes' CPU a backup, ms | Nights 2 to 12 | Nights 89 to 99 | Growth | Night 100, with cleanup |
| --- | --- | --- | --- | --- |
| 2073a948 | 2.62 (3.42) | 3.50 (3.98) | 34% (16%) | 4.86 (5.78) |
| 83ddde9a | 2.09 (2.65) | 2.45 (2.93) | 17% (11%) | 3.69 (4.17) |

That misses the aim. In the first run, what grew was R19's polls, the flushes of the index and Pebble's compactions, and on the last night marking, at 0.7 ms a backup. [Stamps](shared-rounds.md) made polls follow files and not packs.

Marking built a bitmap for each pack of each backup. It now decodes into the marks (fb94fcee): `BenchmarkMarkFiveNights` took 1.55 and 1.79 s, and now 0.86 and 0.67.

**Marking still reads a whole generation once that has lost a member.** Neither way round that was built:

| Option | Why not |
| --- | --- |
| Count each slot's uses, and subtract a removed backup | One wrong count frees live data. A mark that is taken afresh cannot drift |
| Keep marks for each span of the log, and read only spans that lost a member | A large source's nights reach the same packs, so the marks would grow with the number of spans. Tiered policies remove backups from many spans each day |

### What grows

Profiles of nights 5 to 14 and 90 to 99 at 6974e1e0 had 77 and 86 s, or 10% more for the same handshakes. Nothing was changed for it.

| Cause | Points of the 10 | Does it go on growing? |
| --- | --- | --- |
| Flushes of the cell's state | 5 | No. So small a night takes many nights to reach the first flush, and the early ones only owe that work |
| Index reads from the disk | 2 | With the index's levels |
| R19's look at each pack's record | 1.5 | With the packs that a group's backups reach |

### Three small changes

| Change | What it gains alone, in alternating runs on a busy machine |
| --- | --- |
| The index's filter had up to four full levels, and each let one new chunk in 90 through to the disk. Levels under 8 MiB now take two keys a word and not five (59ff85c8). An index reaches its first 8 MiB at about 300,000 entries, and not 750,000. | `BenchmarkAnOwner`, a new chunk among 832,000: 550, 510 and 444 ns, and now 275, 224 and 256. |
| R19 answers for a sound pack without copying bitmaps (62ce678e). | `BenchmarkPollOfAnOldStore`: 4.5, 4.0 and 3.7 µs a pack, and now 3.0, 2.7 and 2.8. |
| [Scans of emptied tables](index-refills.md#scans-of-emptied-tables) read the disk once for each flush (2976884a). | See that page. |

By the profiles, each is worth at most 1% of a night. The comparison with the twin's summaries also grows with the store. It was left alone, since it already rests 100 times as long as it works.

`bench night --scale 0.03 --nights 101` then ran in turn with 1c0bf4a8 on an idle 32-core AMD EPYC. The new build, 62ce678e, has other work too. Every run's listings and 15,600 restores matched. The first pair waited long for its host.

| Nodes' CPU a backup, ms | Build | Night 2 | Night 100 | Nights 2 to 12 | Nights 90 to 100 | Growth | Night 101, with cleanup |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Pair 1 | Old | 3.01 | 1.99 | 2.19 | 2.30 | 5% | 4.74 |
| | New | 2.05 | 1.86 | 1.89 | 1.95 | 3% | 4.04 |
| Pair 2 | Old | 1.73 | 1.79 | 1.66 | 1.76 | 6% | 4.04 |
| | New | 1.79 | 1.92 | 1.60 | 1.76 | 10% | 3.53 |
| Pair 3 | Old | 1.79 | 2.05 | 1.83 | 1.84 | 0% | 4.49 |
| | New | 1.73 | 1.67 | 1.62 | 1.82 | 12% | 3.08 |

The 100th night was within 10% of the second in all three new runs, but single nights are noisy. **By the means, the growth is at the aim's edge, and the changes did not lower it:** the new build gained more on early nights than on late ones.
Most of the rise has come by night 60. A cleanup of the old store still doubles that night's cost, and the size of a full night was not tried.

## Four hundred nights

`bench night --scale 0.01 --at-once 520 --nights 400 --keep-nights 5`, which holds the live set constant.

| Night | 21 | 70 | 120 | 170 | 220 | 320 | 400 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A node's mean memory, MiB | 114 | 182 | 235 | 250 | 262 | 265 | 260 |

Memory levels off with no change to the code. In a run that kept every night, most of the heap was the recent changes and the cache of the node's stores, which [have bounds](../docs/formats/cell.md#limits) that a small load takes long to reach. The highest of three nodes that were watched was 429 MB.

Descriptors went from about 90 to between 120 and 210, and were **still rising**. The growth is in the state's table files, since tombstones and the audit trail are kept for good.

## A thousand nights

The state now keeps at most 256 files open (25ddae3a), where Pebble's default is 1,000. A lower bound would have each erasure of an old backup open several files on every replica.
The same benchmark, with 1,000 nights:

| Night | 100 | 300 | 500 | 700 | 900 | 999 |
| --- | --- | --- | --- | --- | --- | --- |
| One node's table files | 44 | 125 | 225 | 298 | 387 | 390 |
| Descriptors: the middle node, and the highest | 86, 120 | 111, 181 | 124, 219 | 128, 281 | 140, 309 | 144, 335 |
| Memory, MiB: the same | 253, 359 | 275, 399 | 292, 397 | 291, 388 | 316, 436 | 336, 490 |

Descriptors were still rising at the end, towards those 256 and about 100 others. Only `TestOpenFilesLevelOffAsTheStoreAges` shows them stop.
Memory was level from night 300 to 800, and then rose again. The cause was not looked for.

## A bound that is reached

At night 125, the heaps of one site's nodes held 103 MB each. Two thirds of that were the stores' recent changes, and the rest mostly Pebble's cache and pooled buffers. All have bounds, and nothing else stood out.
The collector doubles the heap. Of the descriptors, only table files grew.

So the bound on those is now 64, the least that Pebble allows. `trials/many_nights.py` played 400 nights on two busy cores, once. Each column covers the 25 nights before it.

| Night | 25 | 100 | 150 | 200 | 250 | 300 | 350 | 400 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Descriptors: the middle node, and the highest | 76, 100 | 106, 138 | 116, 161 | 115, 168 | 124, 171 | 126, 168 | 129, 167 | 132, 172 |
| Memory, MiB: the same | 111, 228 | 238, 334 | 258, 356 | 260, 386 | 263, 398 | 272, 400 | 270, 400 | 273, 421 |

The busiest node's descriptors are level from night 175, and the others creep towards it. With 256 they had reached 200 by night 225. Memory gains 5% in the last 200 nights, and is level in the last 100.

**The cost.** On that store, of 235 files, six more nights and their restores opened 7,382 and 7,813 files on all nodes, against 4,875 and 4,928 with 256. That is under one more for each backup, and the nights' CPU did not show it.
In three pairs of five nights at scale 0.25 on an idle machine, the night with cleanup took the nodes 25.9 s (24.6 to 26.5), against 26.6 (23.8 to 30.5). An old store at full scale was not tried.
