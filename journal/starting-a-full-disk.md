# Starting a full disk

## The problem

A node kept the place of every shard in a map, and filled it at each start from the footer of every 16 MiB segment. A 15 TB disk has 900,000 segments. At two or three
seeks each that is over an hour, and the map of 18 million shards takes 1.8 GB. Every compaction, audit and scrub then copied and sorted the whole map.

## Options

| Option | Outcome |
| --- | --- |
| Only be lazy: serve at once, and read the footers in the background | Built, and kept for the first start after an upgrade. Alone it does not do: after a power cut at a site no old backup could be restored for an hour |
| Write the map to one file | Not built. 18 million shards are 800 MB to read and hash at each start, and the memory stays |
| Larger segments | Not built. It divides the cost by a constant, and multiplies that of each rewrite |
| Name the place in the pack directory | Not built. Every rewrite would need the log, and today it asks nobody |
| Keep the places in the store that the cell and the index use | Kept |

## The table is a cache

The table could have been made the truth, with a log of its own. That would put a second sync on every put, and rot in it would lose a disk's worth of shards.
So the footers stay the truth, and a put syncs what it did before. The table is saved now and then, as of one moment, with the numbers of the segments that were open and of the next.

The first plan found newer segments by trying the next numbers, and nothing else. But a rewrite leaves gaps, and a disk that is too full to save the table leaves gaps of any length. To close
them, removing a segment would have had to wait for a save, on the disk that most needs the removal. Listing the folder has no such flaw, but 900,000 names are
36 MB of scattered blocks. So both are done: the numbers before the node serves, and the listing behind it. Until the listing is over, the node never says that it lacks a shard,
since three such answers would have a pack taken for lost. That one pass also migrates an old store, replaces a damaged table, and finds files that were cut short.

Two things that lived only in memory had to change, since a start no longer forgets them and works them out again.

- A wipe cleared a segment's mark of garbage before it wrote. A save in between, and then a power cut, would have left erased bytes for good. The mark is now a count, and falls after the wipe.
- A copy whose sync failed was marked damaged anew by each start. The mark is now saved.

A node makes no database until it has made or removed 16 segments, so a small cluster pays for no third one.

## Compaction in parts

A compaction now takes whole segments, about 16,000 shards at a time, and looks up their packs. Walking the directory beside a sorted list was cheaper for each shard, but only
with all the shards in memory. The judging moved inside the compaction's lock. Otherwise a routine rewrite could move a shard into a part that `gc --wait` had already passed.

## Measured

`go test ./internal/stores/shard -run xxx -bench Start -benchtime 1x -segments N`, on sparse files of 20 shards each. The machine was overloaded and the page cache warm, so the counts say more than the times.

| | 20,000 segments, or 0.3 TB | 200,000, or 3.2 TB |
| --- | --- | --- |
| A start: calls on segments before it serves | 66 | 66 |
| Time until an old shard is served | 15 ms | 18 ms |
| Checking the folder, in the background | 0.2 s | 2.4 s |
| Heap when started; during a compaction's pass | 15 and 33 MiB | 37 and 69 MiB |
| That pass, without the pack directory | 0.2 s | 2.7 s |
| The first start of an old store: until it takes writes; until it has read every footer | 0.02 and 3.2 s | 0.2 and 45 s |

After a crash a start also reads up to 16 footers, and the open segments, of which there are five or so. What still grows is the background's list of names, and the store's filter, at about 4 bytes a shard.
No spinning disk was measured. There, the 66 calls are a third of a second at worst, and a read of a shard that is not in the cached part of the table takes one more seek.
