# What `gc --wait` waited for

In [the night of real trees](night-with-cleanup.md), `gc --wait` took 2.7 s of 4.15 with the cores nearly idle.
A trial build timed each of its steps on every node. It reclaims 14,027 chunks at each site, from 257 packs, in a store of 1.7 GB.

## A sleep of over a second

Compaction gives way to clients, and a node counted as busy for 1.5 s after the last backup that its log filed. That constant [was set for 1,000 nodes](cost-of-a-group.md#the-stall-was-compaction-again), whose groups come half a second apart.
On 16 nodes they come some tens of milliseconds apart, and every node slept through the rest.

The wait is now three times the median of the last seven gaps, between 200 ms for each of the site's cells and 1.5 s. So a site of eight cells waits as before, where a mistake would start every cell at once.
With one cell a mistake costs one step, since each step gives way again. Two earlier forms failed. One only ever raised the deadline, so the first groups' 1.5 s outlasted a short night.
The other went by the longest gap. On 32 cores the nodes still slept for 0.3 to 1.4 s, most likely since the lull between two waves of machines was that gap.

## The whole store was copied

A file was copied if it had 170 dead slots, since wiping one was [measured](compaction.md#rewriting-punching-and-zeroing) as dear as copying 96 KiB. Here a file has about 1,100, so 1,766 MB were written to remove 88.
But dead slots lie side by side: 168,000 of them, at both sites, are 59,000 runs, and 34,000 runs of pages with 330 MB.

Those very writes were replayed on the same 102 files, 64 at once, on ext4 on a shared machine. *Cold* has two files in three out of the page cache, as parity and the other site's copy are. Ranges are of two runs.

| Way | Cold, s | Its CPU, s | Reads | Writes | Warm, s |
| --- | --- | --- | --- | --- | --- |
| Copy the files, without parsing them | 1.47 to 1.50 | 0.9 to 1.0 | 600, 1,050 MB | 2,300, 1,670 MB | 1.07 to 1.21 |
| Write each hole | 1.19 to 1.35 | 1.7 to 1.9 | 35,600, 145 MB | 34,000, 325 MB | 0.59 |
| Ask for all their pages first | 1.06 to 1.21 | 1.4 | 22,400, 215 MB | The same | 0.56 to 0.66 |
| The same, across gaps of 16 KiB | 1.01 to 1.11 | 1.3 | 11,800, 310 MB | The same | 0.60 to 0.63 |
| **Also write across those gaps** | 0.86 to 0.91 | 1.2 | The same | 18,000, 470 MB | 0.52 to 0.56 |
| Read and write across gaps of 64 KiB | 1.25 | 1.4 | 3,100, 620 MB | 4,800, 930 MB | 0.47 |

So a request costs about as much as 16 to 24 KiB, and the choice now goes by a wipe's runs, once its tables have been read: a file is copied if they cost three quarters of that. A file that is a sixteenth dead is still copied, for its space.
Counting runs from the directory would need no read. But it cannot tell tonight's holes from those of earlier nights, so an aged store would have gone back to copying.

I first chose not to write across the gaps, which gained only an eighth on those four cores. On 32 idle cores that was wrong. These are two runs each of the whole night, in turn, all with the sleep by the longest gap:

| `gc --wait` | It took, s | The nodes' CPU in it, s | Written | The disk's requests |
| --- | --- | --- | --- | --- |
| Copy, as before | 2.52, 4.07 | 5.9, 6.6 | 1,700 MB | 12,600, 8,600 |
| Write each hole | 2.81, 2.07 | **12.0, 15.2** | 610, 730 MB | 51,000, 44,000 |
| **Write across gaps of 24 KiB** | 1.72, 1.85 | 6.8, 4.8 | 800 MB | 32,000, 33,000 |

That CPU was not profiled. It is probably 64 threads contending for one disk's queue. Writing across a gap puts live bytes back as they were read, as the kernel does within a page, so a torn write leaves them the same.
If a run cannot be read, its holes are written one by one.
No disk that seeks was at hand. There the requests come in order and about 30 to a track, which should cost about a pass over the file.

A wipe also wrote each table whole, and first to its journal: 64 MB twice. It now writes the entries that change, and the journals have 10 MB.

## A trim read every table whole

It did so to count the bytes that stay. For a pack that has never lacked a slot, it now fetches only the dead slots' entries and subtracts. Any other pack, or any short answer, goes the old way.

On four busy cores that made no difference that could be told from the noise. On 32 idle ones a trim takes about 45 ms.

## Against 0.8.0

Three runs each in turn, on 32 cores. The new build had its timers in, and other work of the time. Five of the six runs hit their time limit in the restores that follow the last night, so those were not compared.

| | 0.8.0 | Now | Ratio of the medians | Aim |
| --- | --- | --- | --- | --- |
| `gc --wait`, s | 2.87, 2.43, 2.57 | 1.48, 1.59, 1.67 | 0.62 | About 0.27 |
| The night's window, s | 4.33, 4.61, 4.43 | 2.89, 3.48, 3.46 | **0.78** | 0.5 |
| Read and written in `gc --wait`, MB | 1,090 and 1,730 | 560 and 840 | 0.5 | |
| The nodes' CPU in it, s | 7.0, 5.6, 6.8 | 8.3, 9.3, 8.4 | 1.23 | |
| The nodes' CPU a backup, ms | 86, 95, 92 | 95, 109, 103 | **1.12** | 0.4 |
| The same on the night before | 23, 28, 23 | 27, 27, 27 | 1.17 | |

So the wait is shorter and the CPU is higher, and both aims are missed. The night of `bench night` was not measured: its window ends once chunks are reclaimed, before the steps that changed.

## What stands in the way

- **The disk.** Both cycles and the trim are over after 0.15 s. The rest is about 28,000 requests to the one disk that all sixteen nodes share, since each dead chunk has twelve pieces, two thirds of them out of the cache.
  The bare writes took 0.5 s warm and 0.9 s cold in the first table, and the files that are a sixteenth dead are copied beside them.
- **CPU.** The backups and erasures take 35 to 45 ms a backup before cleanup begins, which is already over the aim for the whole night. After it the index's drops and their compaction take about 10 ms.
- **Not tried:** fewer than four wipes at once on a node, which may cut the contention, and reading cold files past the page cache.
