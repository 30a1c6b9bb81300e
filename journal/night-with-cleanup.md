# The night of real trees, with cleanup

## Before

One run of 47736bef on 32 idle cores with one disk: 16 nodes, 20 ms between the sites, and 160 machines, 100 at once. The fifth night also erases the first night's 160 backups, 51 at once, and then runs `gc --wait`.
[`trace_trees.py`](trials/trace_trees.py) times each command, and reads the kernel's counters every 50 ms. Nodes and clients share the cores, and the kernel's share includes all sending.

| | Night 1, all new | Night 4, ordinary | Night 5: backups | Its erasures | Its `gc --wait` |
| --- | --- | --- | --- | --- | --- |
| **It took, s** | **3.14** | **0.80** | 1.16 | 1.43 | 2.69, and so **4.15** in all |
| The limit, s | 1.5 | 0.33 | 0.33 | 0.25 | 0.4 |
| Half had finished, s | 2.38 | 0.50 | 0.84 | 0.90 | |
| 90% had, s | 3.00 | 0.77 | 1.15 | 1.16 | |
| The long tail, s | 0.13 | 0.01 | 0.01 | 0.27 | |
| One command: the median and the p99, s | 1.54, 2.99 | 0.34, 0.50 | 0.47, 0.77 | 0.39, 0.51 | |
| Up to the 90%: computing | 44% | 23% | 24% | The same | 4% |
| In the kernel | 41% | 31% | 31% | | 3% |
| Idle while a thread waits for the disk | 8% | 2% | 9% | | **48%** |
| Otherwise idle | 6% | **43%** | **33%** | | **45%** |
| The disk was busy | 73% | 23% | 62% | | 59% |
| The nodes' CPU a backup, ms | 232 | 20 | 73 for all three | | |
| A client's CPU, ms | 287 | 64 | 67 | | |

A run just before it gave 2.72, 0.75 and 3.72 s, and 202, 18 and 66 ms.

**The limits** are estimates. A night of backups needs the clients' measured CPU and 2.5 ms of the nodes' for each, on 32 cores; a first night's is the clients' CPU alone.
Erasures need four waves of three crossings. Cleanup needs about ten crossings, and a rewrite of some tens of MB at each site.

**The machines mostly wait.** An ordinary backup takes 340 ms for 85 ms of work, in two waves, and the last are last only because they began last.
Two thirds of the night with cleanup are `gc --wait`, in which the cores do almost nothing: it waits for the disk, and for its own steps in turn.
Erasures end after the backups, and cleanup cannot begin before them.

## After

This is e242a450 in turn with 0.8.0 (aeb1381b), three runs each of the same workload, on 32 cores of an AMD EPYC. No run failed, and all listings and restores matched.
A cell has the new build's runs in order, and under them *0.8.0's in italics*. The limits are as above. Of night 1's trace, only the summary was kept.
The host was noisier than before, and grew quieter, which favours the new build since it ran second. Only the third pair had next to no time stolen.

| | Night 1, all new | Night 4, ordinary | Night 5: backups | Its erasures | Its `gc --wait` |
| --- | --- | --- | --- | --- | --- |
| **It took, s** | 3.86, 3.23, 3.25<br>*5.05, 3.63, 3.38* | 1.18, 1.09, 0.93<br>*1.04, 1.05, 0.94* | 1.64, 1.48, 1.21<br>*1.21, 1.29, 0.99* | 1.44, 1.08, 0.73<br>*1.43, 1.42, 1.51* | 1.69, 1.66, 1.37<br>*2.57, 2.88, 2.46* |
| **Night 5 in all, s** | | | | | **3.17, 2.82, 2.32**<br>*4.03, 4.32, 3.99* |
| Half had finished, s | | 0.81, 0.77, 0.63<br>*0.70, 0.73, 0.64* | 1.15, 1.07, 0.90<br>*0.85, 0.92, 0.87* | 0.95, 0.67, 0.46<br>*0.94, 1.01, 1.04* | |
| 90% had, s | | 1.16, 1.07, 0.92<br>*1.02, 1.03, 0.92* | 1.63, 1.48, 1.20<br>*1.21, 1.21, 0.98* | 1.35, 1.04, 0.67<br>*1.30, 1.34, 1.36* | |
| The long tail, s | | 0, 0, 0<br>*0, 0, 0* | 0.01, 0, 0.01<br>*0, 0.08, 0.01* | 0.09, 0.04, 0.06<br>*0.13, 0.08, 0.15* | |
| One command: the median, s | | 0.52, 0.48, 0.43<br>*0.44, 0.44, 0.43* | 0.70, 0.64, 0.51<br>*0.49, 0.52, 0.46* | 0.26, 0.25, 0.18<br>*0.35, 0.34, 0.33* | |
| Its p99, s | 3.12, 2.74, 2.66<br>*4.66, 3.05, 2.98* | 0.85, 0.76, 0.62<br>*0.74, 0.70, 0.64* | 1.15, 1.06, 0.88<br>*0.86, 0.93, 0.75* | 0.55, 0.41, 0.27<br>*0.51, 0.54, 0.57* | |
| Up to the 90%: computing, % | | 18, 18, 18<br>*20, 19, 20* | 23, 21, 24<br>*23, 24, 27* | 25, 24, 30<br>*23, 22, 22* | 3, 3, 3<br>*3, 3, 4* |
| In the kernel, % | | 25, 24, 25<br>*25, 25, 27* | 31, 28, 32<br>*29, 31, 35* | 34, 33, 37<br>*28, 30, 29* | 11, 12, 12<br>*3, 3, 4* |
| Idle while a thread waits for the disk, % | | 1, 8, 1<br>*1, 1, 1* | 4, 4, 1<br>*3, 3, 6* | 5, 5, 2<br>*3, 3, 5* | 32, 27, 32<br>*22, 23, 24* |
| Otherwise idle, % | | 53, 47, 56<br>*51, 53, 51* | 33, 36, 43<br>*37, 35, 30* | 25, 25, 31<br>*38, 39, 43* | 54, 56, 53<br>*72, 72, 68* |
| Stolen by the host, % | | 3, 4, 0<br>*4, 2, 1* | 9, 11, 0<br>*8, 7, 1* | 11, 14, 0<br>*8, 7, 1* | 1, 1, 0<br>*0, 0, 0* |
| The disk was busy, % | | 19, 35, 16<br>*20, 25, 19* | 66, 56, 39<br>*53, 49, 67* | 72, 68, 50<br>*51, 50, 56* | 90, 74, 77<br>*72, 58, 67* |
| The nodes' CPU a backup, ms | 278, 235, 235<br>*325, 257, 241* | 23.7, 21.5, 15.8<br>*22.6, 23.3, 18.5* | 95, 80, 71 for all three<br>*76, 78, 70* | | |
| A client's CPU, ms | 327, 289, 293<br>*498, 313, 298* | 77, 69, 61<br>*70, 69, 66* | 83, 73, 64<br>*70, 70, 67* | | |

**The night with cleanup is shorter, but its backups end a fifth later,** in all three pairs. The erasures now end first, and `gc --wait` begins beside the last backups. Which change costs the backups that was not traced.

The other nights, and `bench night --nights 2`, had the same builds and as many runs. That benchmark ran on another host, whose noise also fell from pair to pair. Its listings and 108,160 restores matched each time.

| | 0.8.0 | Now | Ratio of the medians |
| --- | --- | --- | --- |
| Real trees, night 2: the window, s | 1.71, 1.61, 1.15 | 1.65, 1.57, 1.46 | 0.98 |
| Its p99, s | 1.35, 0.95, 0.88 | 1.40, 1.35, 1.28 | **1.42** |
| Its nodes' CPU a backup, ms | 22.9, 26.9, 19.2 | 25.3, 21.9, 16.7 | 0.96 |
| Night 3: the window, s | 1.13, 1.07, 0.96 | 1.23, 1.12, 0.90 | 1.05 |
| Its nodes' CPU a backup, ms | 24.9, 24.7, 22.5 | 22.9, 18.3, 15.3 | 0.74 |
| `bench night`, night 1: the window, s | 22.9, 18.6, 16.1 | 16.1, 16.1, 16.0 | 0.87, but 0.99 in the quietest pair |
| Its nodes' CPU, s | 297, 224, 208 | 210, 203, 200 | 0.91 |
| Night 2, with cleanup: the window, s | 10.45, 9.95, 8.90 | 10.59, 9.08, 8.86 | 0.91 |
| Its p99, s | 0.65, 0.63, 0.55 | 0.73, 0.69, 0.72 | **1.15** |
| Its nodes' CPU, s | 142, 131, 118 | 142, 128, 128 | 0.97 |

### The targets

**Every target is missed.** They are shares of 0.8.0's figure.

| What | Target | Figure | What stands in the way |
| --- | --- | --- | --- |
| Real trees, the night with cleanup: the nodes' CPU | 0.4 | 1.05, and higher in each pair | [Backups and erasures alone cost more than the target](waiting-for-cleanup.md#what-stands-in-the-way), and wiping costs more CPU than copying did. |
| Its window | 0.5 | 0.70 | Cleanup's [28,000 requests to the one disk](waiting-for-cleanup.md#what-stands-in-the-way), which follow [the erasures](erasures-in-the-night.md#one-erasure). |
| An ordinary night: the nodes' CPU | 0.6 | 0.95, inside the noise, and 0.74 on night 3 | [The entry nodes' work for each backup](small-groups-in-a-rush.md#what-bounds-it), of which no part is large. |
| `bench night` with cleanup: the window | 0.6 | 0.91, inside the noise | [Its CPU alone fills all cores for longer than the target](erasures-in-the-night.md#what-stands-in-the-way). |
| Restoring 2 GiB | 0.45 | Nothing was changed | [The disk](restore-of-a-large-file.md#what-stands-in-the-way) needs 3.8 s for it at that point of the comparison. |
| Separate machines: backups a second, and the p99 | 2 and 0.5 | 1.2 and 1.4 on two sets of hosts. The p99 met it on one set only. | [The hosts' processors, and the chain of steps](entry-nodes-by-host.md#what-stands-in-the-way). That was a trial build, at a quarter of the full size. |

### One starved host

The same builds played 26,000 backups a night, 2,048 at once, on [the rig for slow nodes](slowness-as-routing.md#how-it-was-measured), on a quiet host. No backup failed, and every check passed.
**Both targets are missed, and no gain shows.** [Entry nodes by host](entry-nodes-by-host.md#a-starved-host-on-one-machine) says what stands in the way.

| | 0.8.0 | Now | Target |
| --- | --- | --- | --- |
| The p99, times the healthy night's | 3.8, 3.8, 3.5 | 4.0, 3.9, 4.2 | 2 |
| The p99, s | 1.75, 1.68, 1.28 | 1.44, 1.45, 1.58 | |
| The slowest backup, s | 4.3, 3.2, 2.4 | 3.0, 2.9, 2.8 | |
| Backups a second, % of the healthy night's | 53, 55, 64 | 60, 59, 57 | 85 |
| The healthy night's backups a second | 7,808, 8,525, 8,228 | 8,814, 8,609, 8,904 | |
