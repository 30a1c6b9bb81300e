# P90: a wholly scattered restore from spinning disks misses the hour

**Fixed for backups that have aged, and open for those that use only a chunk or two of each pack.** Each chunk is coded by itself. So each run of chunks from one pack costs two reads, of a table and of the pieces, on each of four disks, or of eight in a wide pack.
On simulated disks with no cache, the sized installation restores 200 servers in an hour only if their runs average about 60 KB in 4+2 packs, or about 120 KB in 8+2.
[Wide packs](../wide-packs.md#figures) has the figures. Nothing is lost or wrong.

## Ageing

A night packs its new chunks in the order of the file. So a pack's chunks lie far apart in an old image, but there are many of them, and one read could bring them all.
The [plan](../restore-by-pack.md) did that only as far as its memory reached. We ran the real plan over model images of 16 GiB, in chunks of 64 KiB and packs of 128.
These are the chunks that the average read of a pack brings. The hour needs 2 in 4+2, and 4 in 8+2.

| Nights, and the share rewritten in each | 64 MiB for early chunks | 120 MiB | 512 MiB | With a scratch file |
| --- | --- | --- | --- | --- |
| 30, 6% | 37 | 37 | 37 | 37 |
| 365, 1% | 2.4 | 3.3 | 26 | 27 |
| 365, 0.2% | 2.9 | 3.3 | 26 | 47 |
| 2,555, 0.1% | 1.3 | 1.4 | 2.8 | 11 |

A client had 32 to 96 MiB for them. So wide packs did cost a year-old image the hour. Now the chunks that memory cannot hold spill, still sealed, into a file on the cache's disk.
It has a region for each of the next 128 steps, which is read back in one call. What cannot be written or read there is fetched again.

On real nodes with everything in memory, a file of 300 MiB after 150 nights of 1% spilled 3,464 chunks in a `cat`. Its restore took 1.06 to 1.12 s, against 0.94 to 1.08 with no scratch file.
So spilling costs a little where nothing seeks. Its gain has been counted, and not timed on disks that do.

| Other option | Verdict |
| --- | --- |
| Spill each share of under 512 KiB, as soon as memory is full | Tried. The month-old image fell from 37 to 20, since memory then goes to the spilling. Only a step that needs 64 packs or more spills now. |
| Write the chunks straight to their places in the restored file | It scatters small writes over that disk, and does nothing for `cat`, `--tar` or a rehearsal. |
| Read a shard's table and its pieces in one request | The simulated disk would show a gain. A real one is already asked for the whole shard at once, unless a single slot is wanted. |
| Keep tables or shards in the nodes' memory | The test's 139 MB would fit, and it would pass. That says nothing about a real store. |

## Two prototypes on the nodes

The last two options were then built in `shard.Reader`, to see the most that they could give. These are MB/s for each simulated disk in the known bug's test, one run each. The hour needs 1.3.

| Chunks in a row | As it is: 4+2, 8+2 | The whole shard in one request | Every table in memory, without a bound |
| --- | --- | --- | --- |
| 1 | 0.9, 0.4 | 1.0, 0.7 | 1.2, 0.7 |
| 2 | 1.5, 0.8 | 1.7, 1.2 | 2.4, 1.6 |
| 4 | 2.8, 1.5 | 3.0, 2.1 | 4.7, 3.0 |

Both miss the hour for lone chunks in either geometry, so neither was kept. The tables in memory would halve the shortest run that wide packs need, but only where the same shards are read again and again, as the test's 32 packs are.

## What is left

A lone chunk of a wide pack is on eight disks, so it costs eight requests even with no table to read. At 200 requests a second, that is 0.85 MB/s for each disk, where the hour needs 1.3.
No way of reading changes that. Laying whole chunks on one shard, with parity across chunks, would, but a dead chunk could then not be wiped without rewriting parity.

`TestAnImageThatHasAgedForYearsIsReadInRunsThatKeepToTheHour` holds the last column. `TestKnownBug_P90_AWhollyScatteredRestoreFromSlowDisksMissesTheHour` reads short runs with no plan, and still fails.
