# Sizing a hospital

This is the arithmetic behind [the manual's page](../docs/sizing.md), which has the assumptions, the results and the limits. It was worked out for 0.8.0. Only the unit costs are measured, most on stores of a few gigabytes.

## Unit costs

These are rounded up from the measurements, to plan with.

| Cost | Plan with | Measured in |
|---|---|---|
| Disk for each byte stored | 1.275 at each site, if nine bytes in ten are in [wide packs](../docs/storage.md#wide-packs). 1.5 in cells of under 12 nodes | [Wide packs](wide-packs.md) |
| A sealed chunk, at the default 64 KiB | 34 KB | [Chunk size](chunk-size.md) |
| A pack | 2.5 MiB, which merging keeps up | [Compaction](compaction.md#merging-no-more-than-is-needed) |
| The table of shards, ten to a wide pack | 100 bytes of disk and 10 of memory for each | [Starting a full disk](starting-a-full-disk.md) |
| The pack directory, on every node of the cell | 60 bytes for each pack, and more once some of its chunks are dead | [One store](one-store.md) |
| The index, at each site | 58 bytes of disk for each chunk, and as many in its standby | The same |
| The index's journal | 64 bytes for each chunk that came or went in the last 42 hours, and as many in the standby's. Each keeps about 64 MiB at most, or a seventh of its index if that is more | [The index's upkeep](index-journal.md) |
| Memory for the index and the directory | A tenth of their size. Two bytes a key are needed, or 3.5 after a start, and the rest is cache | The same |
| Disk reads with that memory | One for 100 new chunks. A small backup's chunk that is found takes one in the index, and its pack one in the directory. A large backup reads one entry for about 50 such chunks, and their packs' tables | The same |
| The catalog, on every node of the cell | 700 bytes for a small backup, and its refset for a large one | [One store](one-store.md) |
| An average machine's refset, once it has aged | 0.5 to 1.3 MB whole, and 120 to 220 KB a night in a chain of differences. The larger figures are for changes that fall all over it | A [model](refsets-as-differences.md#the-model), with the product's encoder |
| Marking that refset | 4 to 12 ms whole, and 1.4 to 2.3 ms in a chain | The same |
| Nodes' CPU to store new data at both sites | 35 s a GB | [Figures](figures-before-0.8.0.md#one-large-backup): about 23 s for each stored GB of text, and half as much again in a cluster of many cells |
| Crossing the link, both ways together | 1.3 times what clients send | The same, and `bench night` for small backups |
| Nodes' CPU to restore | 5 s a GB | [Figures](figures-before-0.8.0.md#one-large-backup): about 2 s on 16 nodes, and twice that in a cluster of many cells |
| Restoring month-old backups from a disk that takes 200 requests a second | 45 MiB/s: half of the 90 measured with 4+2, since 8+2 takes up to twice the reads | [Figures](figures-before-0.8.0.md#restores-from-slow-disks), [wide packs](wide-packs.md) |
| A cleanup cycle, in each cell | 8 s for a million packs, or 12 s with nothing marked yet, and 500 MB however many there are | [Figures](figures-before-0.8.0.md#cleanup) |

## The catalog

Bytes decide the number of packs and chunks, and retention that of backups. A catalog cell has about 980 of the machines, and each of its nodes holds all their refsets.
A refset is a difference only from one of its own [generation](../docs/formats/cleanup.md#generations), so plan for a monthly backup that is locked to be whole.

| For one of 53 catalog cells | 150 nights | 90 nights, and 84 months | Every night for seven years |
|---|---|---|---|
| Backups | 147,000 | 171,000 | 2.5 million |
| **Refsets on each node** | 18 to 33 GB | **54 to 127 GB** | 300 to 560 GB |
| Copying them to a new disk, at 95 MB/s | 3 to 6 minutes | 10 to 22 minutes | 55 to 100 minutes |
| Marking a night's backups | 2 s | 2 s | 2 s |
| Marking again the generation that has lost a backup | Up to 3.5 minutes | Up to 3.5 minutes | Up to 3.5 minutes |
| Marking everything, if no voter has the saved marks | 3 to 6 minutes | 8 to 20 minutes | 60 to 95 minutes |
| Backups in the [daily check](../docs/storage.md#the-routine-check): the night's, and a 32nd of the rest, in under 500 MB | 5,600 | 6,300 | 79,000 |
| The keys of a new disk, at [0.33 ms](../docs/figures.md#upkeep) each over the whole cell | 1 minute of CPU | 1 minute | 14 minutes |

The last column fits in 60 PB only if under 1% of the bytes are new each night, which would make its differences smaller too.
The saved marks name each pack that a generation reaches, at about 20 bytes. Allow 9 GB for the cell's share of all packs, and 1.3 GB more for each quarter, or 45 GB in all.

## Each node

| | Working | Any node | More in a catalog cell |
|---|---|---|---|
| Shards | 23 billion × 10 ÷ 5,100 | 45 million | |
| Disk for the table of shards | 45 million × 100 bytes | 4.5 GB | |
| Disk for the directory | 54 million × 60 bytes | 3.2 GB | |
| Disk for the index | 1.8 trillion × 2 × 58 bytes ÷ 636 | | 330 GB |
| Disk for its journal | 2 × 420 a second × 42 hours × 64 bytes | | 8 GB |
| Disk for the copy of its filter | 5.7 billion × 2 bytes, and twice that while it is replaced | | 23 GB |
| Disk for refsets and saved marks | [As above](#the-catalog) | | 170 GB |
| **Disk beside the shards** | | **8 GB** | **530 GB** |
| Memory for the table, the directory and the index | A tenth of each | 0.8 GB | 33 GB |
| Memory for cleanup, while it leads its cell | | 0.5 GB | |
| Memory for garbage, while it is busy. Setting `GOGC` turns that off | A second's worth, at most | 0.5 GB | |
| **Memory** | With room for buffers and Go's collector | **3 GB** | **35 GB** |
| Writes in the window | 13.5 GB/s × 1.275 ÷ 5,100 | 3.4 MB/s | |
| CPU in the window | 240 cores ÷ 5,100, since bytes go straight to their cells. The [index's calls](#calls-to-the-index) take 27 cores ÷ 636 | 0.05 cores | 0.05 cores, or one core on a hub |
| New index entries in the window | 2 × 400,000 ÷ 636 | | 1,260 a second |
| Index entries that cleanup drops, each after one read | As many, over 24 hours | | 420 a second |
| Index entries that the patrol checks | 5.7 billion ÷ 30 days | | 2,200 a second |
| Reads of the directory for that, on a cell's leader | 2,200 × 636 ÷ 425 | 3,300 a second | |

So a host needs 36 GB, and 35 more for each of its nodes in a catalog cell. The index's 16,384 partitions come to 26 for each such node,
so allow 1.7 times the mean for the fullest.

**Give the nodes of catalog cells flash, or a flash cache that holds the index.** Dropped entries alone would keep a spinning disk busy, and every
chunk that is found is one more read: the disk's reads a second bound how many a node can find.
In every cell the directory must stay in memory or on flash, since the patrol reads it at random. So allow 3 GB more for each node that leads one.

## Upkeep

| When | The index of a node in a catalog cell |
|---|---|
| It starts | Reads the copy of its filter, 11 GB, and at most about as much of its newest tables. It serves meanwhile, and takes new chunks at a quarter of its full rate. |
| It has missed up to 42 hours | Fetches those changes, and the 70 seconds before them, from the journals of the other copies. An hour of the window is 230 MB. |
| It has missed more, or has an empty disk | Copies its share from the other site, 285 GB, and then checks each entry against the pack directories, for about ten hours. |
| It has missed or lost drops that its site's other copy may lack too | Checks each entry, for about ten hours, so that no erased chunk's name stays. |
| Every 21 hours | Compares that time's changes with the other three copies', which is up to 3.2 GB on the link. |
| Each hour | Patrols a 720th of its entries. That drops the stale ones, and fetches up to 400 MB from the other site to find any that it lacks. |

The 42 hours are a quarter of the compaction deadline. An index of up to 200,000 entries is patrolled in 12 hours.

| When | Any node |
|---|---|
| It starts, its cell's members change, or five hours have passed | Audits its shards: 54 million packs × 1.7 µs, or 90 s. |
| A cellmate has been silent for 10 minutes, or two for 10 s | Helps to rebuild their shards. One disk's repair reads 120 TB from eleven others, which takes 15 hours at 200 MB/s each. |
| A week after its last scrub | Reads its 15 TB at 32 MiB/s, which takes five days, and longer while the disk is in use. |

## Calls to the index

Each site has 27 [hubs](../docs/scale.md#where-the-work-goes), one for two catalog cells, and each hub has 24 owners. A chunk's ID decides its hub, so every query and every pack reaches nearly all the hubs.
These are for one site in the window, if half of the clients use that site.

| | Working | Calls a second |
|---|---|---|
| Queries, at each hub | 200,000 new chunks a second ÷ 290 in a query | 700 |
| Offers and records of packs, at each hub | 1,700 packs of 8 MiB a second at both sites × 2 | 3,400 |
| From each hub to its owners | 24 × at most 31 rounds of lookups, and 24 owners and their standbys × 2 rounds of records | About 850 |
| **All calls** | 27 × 4,950 | **134,000, or 27 cores at 0.2 ms each** |

So a hub needs about one core. Chunks that are stored already add a query for each 580, and a read of a pack's table for each 100 or so.

Other cells also ask a catalog cell's permission for each call of a client. That makes 800 calls a second for puts of 8 MiB, and 23,000 while the 200 servers are restored: nine for each of 2,560 packs a second.

A [split chunk](../docs/backup.md#databases-and-disks-that-are-edited-in-place) has about 12 entries in place of one, and each edit of it takes as many lookups.
Over 150 nights, such files made 2.4 times the index entries and a third of the bytes. So allow seven times the index for each stored byte of them.

## What stays for ever

An ended backup leaves a tombstone and its audit entries, and neither is pruned. The tombstone keeps a late message or
an old disk from reviving it. Every node of the backup's cell holds both. The sizes are those of keys and values, with a 24-byte source name.

| A backup that | Leaves |
|---|---|
| Failed | 23 bytes |
| Expired | 140 bytes, or 310 if it was locked |
| Was erased | 210 bytes |
| Is restored | 145 bytes more each time |

At 52,000 a night, seven years make 133 million backups.

| After seven years | In 53 catalog cells | In one |
|---|---|---|
| On each node, with no locks | 0.35 GB | 19 GB |
| On each node, with every backup locked | 0.75 GB | 40 GB |
| The [sums](../docs/formats/catalog.md#sums) on each node, at 13 rows of 55 bytes for each 35 minutes of the window | 25 MB | 25 MB |
| Read from the twin when a whole cell [starts](../docs/runbook.md#catching-up-from-the-twin), at 49 bytes for each 35 minutes | 1.7 MB | 1.7 MB |

A cell that starts also reads 49 bytes for each four minutes in which its packs were written, which is 14 MB at most. It reads the records themselves only where the sites differ, and does not serve meanwhile.

## Before the upgrade to level 4 is finished

The index has no journal and every refset is whole. A start then reads all of the index, and an owner that has missed 30 seconds copies its share.
Until the summing that follows `upgrade finish`, a start also reads all of the catalog and of the twin's lists.
