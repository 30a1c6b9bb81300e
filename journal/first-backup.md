# A first backup, by the clock

**Problem.** [The work on each byte's cost](cost-of-a-byte.md) had counted processors' time only. Beside 0.5.0 on an idle machine, a first backup had become about a sixth slower by the clock.
Three runs of each, in turn, on 32 cores with 16 nodes. The new code was bbbbfde2, and the output of its first run was lost. Only the last pair had a quiet host.

| Seconds | 0.5.0 | New |
| --- | --- | --- |
| 58,192 real files, 746 MiB: first backup | 3.57, 1.63, 1.53 | 1.91, 1.79 |
| Their restore | 2.06, 1.92, 1.93 | 1.51, 1.32 |
| Erasing the first backup, and reclaiming | 0.65, 0.56, 0.62 | 0.88, 0.72 |
| A file of 2 GiB: first backup | 2.92, 2.63, 2.31 | 3.61, 2.68 |
| Its restore | 1.21, 1.24, 1.13 | 1.24, 1.04 |
| Erasing the first backup, and reclaiming | 0.87, 0.87, 0.77 | 1.28, 1.16 |

Reclaiming is slower too. That is probably because [cold shards](cost-of-a-byte.md#the-nodes) now come from the disk, as they would anyway for a backup that is older than a minute. It was not traced.

## The cause

The client holds at most 76 MiB between asking about a chunk and knowing it durable. So its speed is that, divided by the time of a query, a sealing and a put.
A query had come to [probe first](index-hubs.md#tables). For new data, two rounds of probes find nothing, and a third asks about the rest. Each waits for a round of the hub, which is up to 32 ms away in a large cluster.

A gateway now notes that an upload's last query found nothing, and then looks up the next in one round (809f0d4b). Where new data ends, each of the cell's gateways reads the index in full for one query.

## What each change gains

`trials/first_backup.sh` on the idle machine, three times in turn. The variants are in 176b31d1. The times of the stages are the file's means, in the first run.

| | The file, s | The real files, s | Client's CPU for the file, s | Query, sealing, put, ms |
| --- | --- | --- | --- | --- |
| 0.5.0 | 3.19, 2.45, 2.69 | 1.53, 1.41, 1.58 | 17.2 to 17.9 | |
| Before | 2.76, 2.74, 2.88 | 1.80, 1.71, 1.69 | 17.1 to 18.0 | 17, 19, 77 |
| **No probes for new data (kept)** | 2.43, 2.48, 2.69 | 1.59, 1.60, 1.65 | 17.4 to 18.9 | 5, 21, 80 |
| And three goroutines seal each group | 2.43, 2.53, 2.81 | 1.72, 1.83, 1.79 | 21.3 to 23.1 | 5, 18, 80 |
| And a long file starts its own batch | 2.56, 2.68, 2.76 | 1.83, 1.72, 1.99 | 22.2 to 22.9 | 6, 19, 82 |
| And the budget starts at 48 MiB, not 24 | 2.58, 2.52, 2.77 | 1.89, 1.72, 1.87 | 22.2 to 23.1 | 6, 20, 86 |
| Those, with queries of half the size | 2.60, 2.66, 2.70 | 1.79, 1.66, 1.84 | 20.5 to 21.9 | 9, 17, 92 |
| Those, with 94 MiB for sending and 20 for reading | 2.77, 2.74, 2.62 | 1.86, 2.24, 1.76 | 25.3 to 25.7 | 7, 25, 101 |
| Those, with puts of 4 MiB | 2.58, 2.90, 2.57 | 1.79, 1.99, 1.77 | 21.4 to 23.5 | 6, 19, 88 |
| Those, with no cold shards | 2.65, 3.00, 2.67 | 1.89, 2.33, 1.82 | 21.6 to 23.8 | 6, 18, 98 |

The file is now as fast as with 0.5.0, and the real files are still 5% slower.

I had expected most from sealing in parallel, and so built the later variants on it, which may hide small gains of theirs. It sealed no sooner, and cost a quarter more CPU.
The likely cause is the limit of 300 MB. With 32 threads, a backup of real files already runs the collector 31 times in a GiB, with up to 184 MB live, and more compressors leave it less room.

## What bounds it

A put takes longer whenever more are under way, and as long at half the size. So they queue, most likely at the one disk, which takes 3 GiB of shards with a sync for each:
[alone, that needed 1.2 to 1.7 s](large-file-limits.md#the-first-backup-missed).
