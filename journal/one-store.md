# One store under the cell and the index, and beyond memory

This replaces the storage in [the global index](index.md), and the reading at start in [a replica's state](replica-state.md).
Figures are from a shared 32-core AMD EPYC machine with a load average of 60 to 180, so processor time and counts mean more than seconds.

## The problem

The cell and the index each had a memory layer, a Bloom filter and a table writer over Pebble. They failed differently too: one blocked,
and the other ended the process. The cell read its whole store before it opened, and the index's filter stopped growing at 130 million entries.

## Which one to keep

Processor time on one core, flushes included. Medians of five alternating runs, but one or two of plain Pebble and of the longer runs.

| µs for each | Plain Pebble | The two layers | The one store |
| --- | --- | --- | --- |
| Backup's gets and sets (`BenchmarkBackup`; an indexed batch for each round) | 24 | 2.7 | 2.8 |
| Backup of the catalog's real commands (`BenchmarkMillionBackups`, applying and flushing) | | 12.4 | 12.2 |
| New chunk, of 400,000 (`BenchmarkNewChunks`) | 10 | 1.6 | 1.5 |
| New chunk, of 2 million | | 7.0 | 1.3 |

Plain Pebble would have deleted the most code. On 16 replicas it would add 340 µs to a backup, a quarter of what the nodes spend on it,
and 37 processor seconds to a first night's 4.4 million rows. The index's map cannot scan or keep versions. So the cell's layers stayed,
and the index uses them as one table of hashes.

At first that cost the index about a fifth more, all in the flush. Three changes took it back: hashes are dealt out by their first bits before
they are sorted, changes are fetched 64 at a time so that their cache misses overlap, and a flush makes one level of the filter and not five.
The old index was slow at 2 million because most of its time went to reading Pebble for keys that its filter had let through.

Applying did not get cheaper. Lookups now try the kept layers before the filter, which was meant to save a cache miss on each parent, and no gain showed.

## What went

| Mechanism | What it was worth | Outcome |
| --- | --- | --- |
| Pebble's test-only scheduler | An idle node with two databases takes 1.7 ms of processor time a second without it, and 0.02 with it. That is 0.2% of a night on 16 nodes, but 1.7 cores for 1,000 nodes on one machine | Removed, and [put back](quiet-cells.md#an-idle-node-woke-twenty-times-a-second) for the thousand |
| Sleeping in compactions' writes | Twenty nights make three compactions. It was for replicas that share a disk, and each node now has its own | Removed |
| Parsing a parent's record by hand | 0.5 µs a backup on each replica, or 8 µs on 16 | Removed |
| `os.Exit` when Pebble gives up on the index | | The node ends as it does for the cell |
| Opening the index's database only at its first entry | Some syncs at start, on nodes that hold no index | Removed |

One `select {}` stays, in `halt`. Pebble's `Fatalf` must not return. And a state machine's `Get` has no error to return, so any value
would be a wrong answer. A panic would have to be caught in every goroutine that reads, and `runtime.Goexit` looks like success to an `errgroup`.
The reader stays where it is while the node stops. The index uses `Find` and `Each`, which return errors.

## Opening

A store over 32 MiB opens first and is surveyed afterwards. Until the filter is ready every lookup reads the disk, and every read checks its own blocks.
Rot that the survey finds ends the process, and leaves a file that makes the next start check first, so that it sets the state aside as before.

The first survey scanned through Pebble and then read each file again for its checksums. With little memory it had not ended after four minutes, and
it pushed the tables' filters out of the block cache. It now takes one file at a time, past that cache, until no file is new to it: 41 s for the same store.

Storing the filter with each flush was not built. It would save the slow minutes after a start, at the price of another format, and rot would still need the reading.

| A node with a million backups in a cell of eight | Before | After |
| --- | --- | --- |
| Opening the cell's store, on one core | 3.1 s | 0.02 to 0.12 s |
| Reading 750,000 key slots (`BenchmarkSlotsAtStart`) | 1.5 s | The same |
| Comparing them with the catalog | Not measured | 0.85 s |

The last two are still linear. A node may not answer before it has destroyed the key shards that were closed while it was away (R16), and with
a disk that may be old, only a whole comparison finds them. By these parts a start passes 5 s at about two million backups in a cell.

A real node with 144,560 backups and 95 MB of state served 1.3, 0.6 and 0.6 s after it was killed and started. With rot written into its largest table it ended,
started again, set the state aside, and served a second later.

The shards are the larger limit, and were left alone: a start reads the footer of every 16 MiB segment. A 20 TB disk that is three quarters full has 900,000.

## Ten times memory

`BenchmarkBeyondMemory` generates 62 million entries and 15.5 million packs, 4.3 GB in all. Thirty-two uploads then look chunks up, read the pack's record for each hit,
and store the rest. Hits are spread evenly, which is the worst case. It needs no root: tables are read with `O_DIRECT` through a page cache of 43 MB inside the
process, whose peak was 438 MB. Only writes pass through the kernel's cache. One run, on eight threads and a fast virtual disk:

| Chunks | A second, all cached | A second, with a tenth | µs of processor each | Disk reads each |
| --- | --- | --- | --- | --- |
| All new | 320,000 | 354,000 | 3.6, then 5.7 | 0.009 |
| One in 8 found | 153,000 | 71,000 | 16, then 59 | 0.29 |
| All found | 44,000 | 11,400 | 69, then 323 | 2.1 |
| All new, in the survey's 47 s | 16,700 | 2,500 | 193, then 665, with the survey's | 2.7 |

The first answer came 0.3 s after the start. The aim was that a night's throughput falls by half at most. The stores alone meet it for new chunks,
just miss it with one hit in eight, and miss it when all are hits. A hit is one read of the index and one of the directory, which is the floor for keys that have no order.
No whole night was run at this size. There a new chunk of the default size costs the nodes about 1,200 µs, so 43 more would not show, but a disk that seeks allows only about 100 hits a second.

An earlier run had 3.4 GB, four keys to a word of the filter, and no room to spare in its first level. The first flush then added a quarter to the filter,
the heap's live part reached 276 of the 308 MB allowed, and the collector ran without pause: 15,000 chunks a second with one hit in eight. Five keys to a word and an eighth of room cost 1.8 bytes a key.

### Three more designs, and the floor

The benchmark now also has hits that come in runs from one pack, whose record a claim reads once, and a node with one request at a time. That is nearer to a real node, since senders gather their rows into few calls.
These are single runs on eight quiet threads, with a disk that others used too. The stores had grown to between 4.3 and 4.9 GB, and the last column's peak was 445 MB.

| Chunks a second | Cached, before | A tenth, before | Cached | A tenth |
| --- | --- | --- | --- | --- |
| All new, during the survey | 16,100 | 2,990 | 91,400 | 94,200 |
| All new | 361,000 | 328,000 | 403,000 | 399,000 |
| One in 8 found | 144,000 | 61,500 | 164,000 | 61,300 |
| The same, in runs | | | 292,000 | 111,000 |
| All found | 30,100 | 13,200 | 62,400 | 13,900 |
| The same, in runs | | | 96,800 | 27,000 |
| The same, one request at a time | | 4,450 | 50,100 | 18,000 |

- **The tables' own Bloom filters, until the survey is over.** They were on disk all along, but Pebble's `Get` skips those of the last level, and they did not fit its cache. The cache is now
  larger by a fortieth of the store for that time. Reads for each new chunk fell from 2.9 to 0.08. Saving our own filter would have needed a format, and a way to tell which tables it covers. Kept.
- **Reading a request's entries side by side.** A node read them one by one, and for a publish or a drop it held the writer's lock meanwhile. This is the last row's gain, of four times. Kept.
- **A cache that holds every index block.** The third column has it. With a tenth of the memory it took reads for a hit from 1.09 to 1.07, and left the collector no room: 26,400 chunks a second with one in 8 found. Removed.

With hits the aim is still missed: 37% remains with one in eight, and 22 to 28% with all. The floor is the disk. Thirty-two readers got 32,000 random blocks a second from it (`BeyondMemory/floor`), and both rows of "all found" read
29,000. An ID says nothing of its neighbours, so a hit is one block, and half of the cached rate would take 48,000.

Only reading a pack's table after its first hit would go below that, as Data Domain does. It was not built. It has to be done at the gateway, since an owner holds less than one entry of each pack at the sizing page's size. There it trades
up to 120 reads of flash for four seeks of the shards' disks. And a table also lists second copies and reclaimed slots, which the index exists to steer uploads away from.

### Cleanup

Cleanup on the same store (`bench cycle --cells 1 --dir D`) peaked at 332 MiB with 392,000 packs and at 697 MiB with 3.9 million. Its cold cycles took 1.9 and 14 s.

Not measured: the index's own comparison with the other site after a start, and its purge. Each scans the node's whole share in the background.
