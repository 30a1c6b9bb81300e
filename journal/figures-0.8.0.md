# The figures of 0.8.0

## The question

Did the release reach the aims of its three lines of work, and is anything slower than in 0.7.0? Several figures had been single pairs of runs without their restores, and the month and the storm had not run at all.

Unless it says otherwise, each figure is of three runs on 32 cores of an AMD EPYC with nothing else running, in turn with 0.7.0 (cd870ba1), with no warming and with every answer checked.
The seeds were new. [The manual](../docs/figures.md) describes the workloads. The builds differ, since fixes were still landing: 60a8b96cc changed how racing backups settle, after the small machines, the month and the storm had run.
The same seed served all three pairs of a workload, so the ranges show the machine's noise and not the data's.

## The aims of the night

| Aim, as a share of 0.7.0 | Aim | Figure | Floor | What bounds it |
| --- | --- | --- | --- | --- |
| **Real trees, an ordinary night: the nodes' CPU** | 0.2 | **0.33**, or 24 ms. An earlier build and seed gave 0.23. | 2.5 ms | [Its groups](later-nights.md#against-070): the scheduler, calls and syncs. The Save itself is an eighth. |
| The client's CPU | 0.5 | **0.54**, or 69 ms | 20 ms | A third is `stat` and listing, and a fifth is starting. |
| The night with cleanup | 0.33 | **0.60**, or 86 ms | About 10 ms | Waves of erasures, each as dear as a group, and then rewriting. |
| The first night | 0.5 | **0.71**, or 219 ms | 56 ms | Not profiled on this build. |
| The worst phase, times restic's speed | 4 | **0.74**, restoring one large file | Not worked out | Not known. A first backup, at 1.9 and 2.5, [most likely waits for the one disk](first-backup.md#what-bounds-it). |
| Small machines on 16 nodes: the nodes' CPU | 0.47 | **0.66**, or 2.15 ms | 0.6 ms | [No one thing](cost-of-a-group.md#the-figures). Nine tenths go by the backup, and not by the group. |
| That window | 0.62 | **0.88**, or 7.9 s | [About 0.3](cost-of-a-group.md#the-figures) | Nodes and generator use 171 CPU seconds, which is 5.3 s of all the cores. Why they are a third idle is not known. |
| On 1,000 nodes: the nodes' CPU | 0.5 | **0.64**, or 3.26 ms | 0.6 ms | As on 16. The difference was not profiled on this build. |
| An aged store, over a young one | 1.15 | [1.05 to 1.21](cost-of-a-group.md#the-figures), in single runs | 1 | Not run again, so the aim is not shown. |
| The month | 1 | 1.01, inside 0.7.0's range | Not worked out | Probably the disk: both releases have stretches of slow nights. Those were not traced. |
| The aged storm | 1 | **1.03**, and **1.16** for the critical ones | Not worked out | Not known. |

### Real trees

These are 572571af0, with 128 machines and seed 6301. The aims were set with 256. In the new build's third run, which includes the comparison with restic, the cores waited 328 s for their host, against 2 to 40 s in the others.

| Night | Window, s: 0.7.0 | Now | Nodes, ms: 0.7.0 | Now | Client, ms: 0.7.0 | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 15.6, 15.9, 13.0 | 2.45, 2.57, 3.55 | 437, 308, 285 | 217, 219, 270 | 1,980, 1,969, 1,677 | 259, 259, 300 |
| 2 | 1.16, 1.37, 1.14 | **1.67, 1.68**, 1.13 | 74, 78, 73 | 28, 26, 25 | 122, 143, 128 | 64, 69, 74 |
| 3 | 1.10, 1.32, 1.16 | 0.70, 0.67, 1.05 | 63, 74, 74 | 21, 24, 29 | 128, 145, 125 | 63, 69, 85 |
| 4 | 2.80, 3.34, 3.08 | **3.64, 3.72, 5.50** | 137, 164, 143 | 83, 86, 142 | 128, 144, 127 | 70, 76, 91 |

**This is worse than [the sitting before](later-nights.md#on-32-cores),** where an ordinary night cost 19 ms and night 2's window was 0.81 of 0.7.0's. The seed, the host and the build all differ.
Night 2's p99 was 1.40 and 1.41 s in the two slow runs. Since 60a8b96cc the loser of a race may wait a second longer for the winner's pack, which would fit, but no backup was traced. Night 4's longer window has now shown twice.

So a2c3c5420, from before that change, ran in turn with 13980980e, with the same seed and 128 machines. In the third pair the cores waited 456 and 333 s for their host, against 1 to 4 s in the others.

| Night | Window, s: before | After | p99, s: before | After | Nodes, ms: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 3.83, 2.62, 8.02 | 2.67, 2.71, 8.15 | 3.58, 2.43, 7.50 | 2.48, 2.45, 7.53 | 297, 225, 473 | 238, 243, 475 |
| 2 | 1.18, 1.02, 2.54 | 1.11, 1.03, 1.53 | 0.89, 0.85, 2.02 | 0.88, 0.84, 1.32 | 20.1, 23.8, 58.3 | 24.3, 22.2, 43.4 |
| 3 | 0.72, 0.74, 1.58 | 0.72, 0.58, 1.67 | 0.57, 0.61, 1.22 | 0.58, 0.54, 1.34 | 17.1, 19.0, 34.6 | 19.6, 20.1, 39.0 |
| 4 | 3.41, 3.68, 6.30 | 3.48, 3.25, 5.47 | 0.49, 0.76, 1.67 | 0.65, 0.70, 1.59 | 71, 85, 162 | 75, 69, 137 |

Night 2's long window did not come back on a quiet host, so neither the seed nor 60a8b96cc causes it every time. Two quiet runs cannot rule out a wait that comes now and then. The later build also has 13793e328, which shortens that wait by up to 0.3 s, and 572571af0 did not.
The ordinary night, night 3, cost about 20 ms and not 24, and a busy host doubled it for both builds. So most of that rise probably lay in the host.
The later build was dearer on that night in all three pairs, by 1.1 and 2.5 ms in the quiet ones. That may be a real cost, but the earlier build's quiet runs differ by 1.9 ms, the other nights go both ways, and other commits lie between the builds.

### Small machines

These are b376c10e6, with seed 6103.

| Night 2, unless stated | 16 nodes: 0.7.0 | Now | 1,000 nodes: 0.7.0 | Now |
| --- | --- | --- | --- | --- |
| Window, s | 8.98, 9.01, 8.56 | 7.94, 7.87, 7.98 | 13.53, 16.70, 12.18 | 8.93, 11.35, 10.09 |
| p99, s | 0.59, 0.56, 0.54 | 0.76, 0.57, 0.52 | 1.21, 4.03, 1.11 | 0.67, 0.93, 0.79 |
| The slowest, s | 0.90, 1.05, 1.10 | 1.19, 1.22, 1.21 | 1.89, 4.50, 1.60 | 1.15, 1.41, 1.25 |
| Nodes' CPU, s | 170, 169, 158 | 123, 111, 112 | 266, 272, 238 | 143, 170, 170 |
| Duplicates at its end | 6,119, 0, 0 | 1,479, 0, 0 | 219, 44, 142 | **82,441**, 1,280, 0 |
| Night 1: window, s | 16.35, 13.37, 12.91 | 13.43, 13.00, 12.97 | 19.44, 17.04, 16.17 | 15.61, 15.26, 15.78 |
| Night 1: nodes' CPU, s | 241, 192, 185 | 184, 182, 179 | 302, 270, 260 | 235, 233, 240 |

The run with 82,441 duplicates was also the cheapest, so its 143 s should not be trusted. Its logs were not kept, and the cause is not known. Cleanup left no duplicate in any run.

### The month and the storm

These are a2c3c5420, with seeds 6102 and 6101. In 0.7.0's second run the cores waited 670 s for their host, against 8 to 21 s in the others, and it shows in that month.

| | 0.7.0 | Now |
| --- | --- | --- |
| The month's first night, s | 32.9, 34.8, 26.4 | 26.8, 26.2, 36.7 |
| A later night, the mean, s | 2.20, 2.91, 2.41 | 2.49, 2.36, 2.44 |
| Its nodes' CPU, s | 17.8, 19.5, 16.2 | 15.4, 14.6, 15.7 |
| Rewritten, MiB | 199, 183, 253 | 241, 186, 250 |
| The fresh storm, s | 0.555, 0.562, 0.507 | 0.580, 0.601, 0.528 |
| The aged storm, s | 0.844, 0.836, 0.820 | 0.859, 0.868, 0.839 |
| Its critical restores, s | 0.258, 0.230, 0.241 | 0.280, 0.326, 0.276 |
| Those alone, s | 0.191, 0.205, 0.189 | 0.234, 0.252, 0.237 |
| Its nodes' CPU, s | 5.8, 5.8, 5.6 | 6.2, 6.5, 6.0 |
| The whole `bench storm`, s | 68, 67, 68 | **87, 80, 87** |

**The storm is slightly slower in every pair.** The critical restores lose about 45 ms even alone, so it is not their place in the queue. It was not profiled.
The whole command takes 28% longer. The storms do not account for that, so it lies in the 30 nights of backups, erasures and cleanup, or in the restarts.
A change may wait 250 ms for the wave ahead, and rewrites wait for the disk at each MiB. Both [save CPU](later-nights.md#the-night-with-cleanup) and could cost time, but neither was timed alone, and nothing was changed.

### Beside restic

These are 572571af0 and restic 0.18.1 in turn, with two repositories, and seed 6302. restic with one repository, Borg and Kopia were left out.
Two of the three runs reached my limit of 250 s during the last workload, so the small sources have one run. A cell has Lockvault's seconds, and then restic's.

| | 58,071 files | One file of 2 GiB | 128 small sources |
| --- | --- | --- | --- |
| First backup | **1.70, 1.69, 1.82**; 4.27, 4.31, 5.71 | **3.45, 2.68, 5.37**; 6.50, 6.31, 8.23 | 0.47; 11.87 |
| Unchanged | 0.28, 0.29, 0.33; 3.34, 3.29, 3.77 | 0.04, 0.04, 0.12; 0.61, 0.79, 0.85 | |
| 3% changed | 0.68, 0.65, 0.60; 3.72, 3.77, 4.00 | 0.82, 0.64, 1.36; 5.92, 6.03, 7.28 | 0.40; 11.88 |
| Restore | 1.41, 1.32, 1.23; 9.73, 9.31, 10.55 | **4.15, 4.42, 6.71**; 3.08, 3.27, 3.90 | 0.36; 7.33 |
| Erase and reclaim | 0.68, 0.65, 0.75; 19.13, 16.65, 23.06 | 1.23, 2.78, 1.51; 9.77, 9.43, 12.78 | |

Three phases of thirteen miss the aim by their medians. The large file's restore has taken [1.0 to 1.2 s](figures-before-0.8.0.md#one-large-backup) with earlier code, and [4.5 to 7.4 s](cost-of-a-byte.md#beside-restic) with code before that.
So that file ran again, in turn with 0.7.0. Its restore took 3.99, 4.31 and 4.42 s, against 5.76, 1.63 and 4.48 s, and its first backup 2.48, 2.49 and 2.57 s, against 5.31, 2.42 and 2.58 s.
No loss shows by the medians, though only 0.7.0 had a quick restore. Why the same restore takes either 1.6 s or over 4 s is not known.

## The aims for slow nodes

These are dd4630f00 alone, on [the rig](slowness-as-routing.md#how-it-was-measured), with seeds 6201 to 6203. 0.7.0 was not run again. With 256 at once, six clusters ran side by side on five cores each.
With 2,048, one had all 32, and `--scale 0.5`. The cores waited for their host in the third run with 256 (154 s) and in the second with 2,048 (604 s). No backup failed, and every listing and restore matched.

The aims are a p99 of twice the healthy night's, 85% of its throughput, and with 256 at once a slowest backup of 1.5 s. The floor of each is the healthy night. Misses are in bold. The thin link and the overload are no fault of one node, and are not judged.

| Fault and role | p99, times | Slowest, s | Throughput, % |
| --- | --- | --- | --- |
| `none` | 1.17, 1.06, 1.03 | 0.63, 0.56, 0.75 | 96.6, 96.1, 98.0 |
| `starve:plain` | 1.15, 1.42, 1.43 | 0.66, 0.72, 0.69 | 89.6, 91.3, **81.1** |
| `starve:entry` | 1.49, 1.47, 1.73 | 0.97, 1.42, 1.21 | 98.1, 90.5, 88.3 |
| `starve:leader` | **2.06**, 1.64, 1.39 | 0.84, 0.69, 0.81 | 108.0, 92.0, 92.3 |
| `starve:hub` | 1.07, 1.23, 1.11 | 0.67, 0.67, 0.70 | 95.4, 93.2, 95.9 |
| `starve:receiver` | 1.05, 1.19, 1.27 | 0.45, 0.61, 0.68 | 93.3, 102.7, 88.2 |
| `starve:host` | **2.34**, 1.79, 1.45 | 1.38, 1.13, **1.61** | **81.6**, **84.4**, 93.5 |
| `freeze:plain` | 1.31, 1.14, 1.03 | 0.63, 0.58, 0.89 | 93.0, 89.4, 99.7 |
| `freeze:entry` | 1.82, **2.04**, 1.49 | 1.10, 1.19, 1.38 | **84.2**, 88.5, 86.5 |
| `freeze:leader` | 1.92, 1.44, 1.72 | 0.72, 0.60, 0.81 | **84.8**, **85.0**, **79.4** |
| `slow-disk:plain` | 0.97, 1.37, 1.12 | 0.48, 0.65, 0.75 | 98.3, 89.9, 98.7 |
| `stall-disk:plain` | 1.10, 1.34, 1.07 | 0.59, 0.64, 0.77 | 100.2, 88.0, 97.0 |
| `loss:plain` | 1.18, 1.38, 0.98 | 0.61, 0.69, 0.54 | 95.7, 96.5, 94.3 |
| `loss:entry` | 1.70, **2.02**, 2.00 | 1.02, 0.96, 1.27 | **84.7**, **84.0**, **73.0** |
| `narrow:entry` | **2.41**, **2.71**, 1.72 | **1.58**, **1.94**, 1.34 | **80.8**, **78.0**, 92.2 |
| `kill:leader` | 0.95, 1.33, 1.01 | 0.48, 0.59, 0.80 | 102.5, **81.2**, 99.5 |
| `kill:entry` | 1.23, 1.16, 1.15 | 1.02, 0.61, 0.59 | 96.8, 94.9, 90.5 |
| `kill:hub` | 1.09, 1.11, 1.10 | 0.56, 0.63, 0.71 | 99.1, 93.9, 90.8 |
| `kill:receiver` | 0.92, 1.11, 1.06 | 0.31, 0.43, 0.49 | 101.0, 99.4, 100.7 |
| `pause:leader` | 1.77, 1.30, 1.58 | 0.75, 0.82, 0.98 | 90.4, 94.8, 93.0 |
| `pause:entry` | **2.27**, 1.97, 1.65 | 1.22, **1.75**, 1.11 | 85.9, **84.7**, 87.5 |
| `pause:hub` | 1.30, 1.57, 1.23 | 0.69, 0.64, 0.67 | 94.7, 88.7, 93.1 |
| `pause:receiver` | 1.48, 1.38, 1.18 | 0.59, 0.54, 0.95 | 97.2, 94.9, 101.2 |
| `thin-link` | 2.91, 3.64, 2.94 | 1.59, 2.08, 1.58 | 51.1, 41.2, 49.9 |
| `overload` | 2.46, 3.23, 5.23 | 1.61, 1.75, 3.90 | 148.1, 134.9, 96.5 |
| *With 2,048 at once* | | | |
| `starve:entry` | **2.87**, **2.90**, **2.89** | 1.59, 1.92, 1.52 | **72.5**, **62.2**, **70.5** |
| `starve:leader` | **2.40**, 1.97, **2.65** | 1.16, 1.15, 1.07 | **79.1**, **78.1**, **80.6** |
| `starve:host` | **4.91**, **3.54**, **4.57** | 2.95, 7.26, 6.06 | **54.0**, **46.6**, **44.5** |
| `freeze:entry` | **2.43**, 1.46, **2.38** | 1.21, 1.50, 1.14 | **75.1**, 87.9, **76.5** |
| `kill:leader` | 1.45, 1.26, 1.08 | 0.64, 0.74, 0.58 | **84.2**, 85.2, **85.0** |
| `pause:entry` | 1.89, **2.21**, **2.04** | 1.26, 1.28, 1.16 | **77.0**, **69.9**, **75.7** |

**With 256 at once, 13 of the 22 faults meet all three aims in all three runs. With 2,048 at once none does.** [The earlier traces](noisy-hosts.md#every-fault-again) say what bounds the entry nodes and leaders: a verdict takes about 0.4 s, and a night of 2,048 at once lasts only 3 s.
The starved host with 2,048 at once had never run. Its slowest backups, of up to 7.3 s, are far past the 2 s that a stall should last, and were not traced. Those nights also added 288, 724 and 54 duplicates.

A thin link with sixteen times the clients kept 93% of its goodput in [one earlier run](noisy-hosts.md#every-fault-again), and was not run again.

**What routing costs a healthy night** was to be under 3%. A trial build had no watch, no early hedges, and clients that never move or choose a node. It kept the door. Each seed ran on, off, off and on, with 2,048 at once.

| Backups a second | On | Off | Cost, by the medians |
| --- | --- | --- | --- |
| Night 2 | 8,814, 8,904, 8,874, 6,718, 8,581, 8,469 | 8,966, 8,904, 9,319, 6,147, 8,414, 8,414 | None |
| Night 3 | 8,075, 7,855, 7,879, 4,019, 7,143, 7,514 | 7,975, 8,050, 8,442, 5,462, 7,927, 7,471 | 3.4% |

So it is probably near or below the aim, and the noise is too large to show that.

**Separate machines** were to take 50,000 commits a second, at 80% of linear growth, with a p99 of twice the healthy one under faults. [The one run](where-the-time-goes.md#with-a-budget-for-the-watch-and-with-power-cuts) gave **22,100**, **67%** and 1.5 times.
The processors would allow 500,000. The hosts were 44% idle, and no step had more than a fifth of a backup's wait.

## The aims of upkeep

None of these was run again. They are single runs on a busy machine, unless their pages say otherwise. No floor was worked out for any of them.

| What | Aim | Figure | What bounds it |
| --- | --- | --- | --- |
| A restart, with ten times the chunks | 1.5 times | Not shown: 1.2 CPU s at 10 million, and too little to measure at one | [Reading the filter](index-journal.md#what-bounds-each) |
| A missed minute, likewise | 1.5 times | 1.2 times | It holds only if the node is back before repair begins. |
| Reclaiming a chunk | 20 µs | **27 and 28** | [A drop reads its entry](index-journal.md#merging-when-idle-and-waiting-for-a-lone-node), and a compaction follows. |
| Refilling a site | 150 CPU s | 147 | Partitions are taken row by row. |
| Replacing a disk, with a million backups | 300 CPU s | **331**, before the last change | [Three keys in four get a new secret](sums.md). |
| A routine check | 500 MB | 398 MiB at worst, in a benchmark | [The largest single backup](routine-check.md#what-bounds-it) |
| The catalog, for an aged machine's backup | A third | 0.17 to 0.23 | A backup whose neighbours are thinned out [is whole](refsets-as-differences.md). |
| The sweep | Two billion chunks | **501 million** | [The pace of the fill](two-billion-chunks.md#what-bounds-the-fill) |
| Its cycle; its failed backups | Five minutes; none | 31 s; none | |
| Its p99 | Twice | **2.5 to 7 times** | The run [cannot part](two-billion-chunks.md#what-bounds-the-p99) the crowd, the lost host and the sweep. |

## Smaller benchmarks

| Benchmark | Result |
| --- | --- |
| `BenchmarkBytesOfAnAgedMachine`, in `internal/log/catalog` | A night adds 122 or 222 KB to the catalog, where the whole refset has 529 or 1,306 KB. |
| `BenchmarkMemoryOfACheck`, in `internal/node/check` | Under 90 MiB for 4.8 million packs in 80 backups, and 398 MiB for two million in one. |

With 60,000 backups that are all over 66 days old, [`report`](abridged-report.md) takes 0.3 s at first and then under 0.1, against 1.8 for recent ones.

The start of a full disk is timed by `go test ./internal/stores/shard -run xxx -bench Start -benchtime 1x -segments N`, on sparse files in the page cache. One run each on the busy machine.
With 20,000 and 200,000 files of shards, the store serves after 15 and 18 ms. Making its table, once after an upgrade, takes 3 and 45 s.
