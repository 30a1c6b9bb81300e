# The figures of 0.6.0

Each benchmark ran 0.5.0 (dc4a8c6f) and the new code in turn, three times each, on an otherwise idle 32-core AMD EPYC virtual machine with 128 GB.
There was no warm-up and no profiling, and the nights' seed was 1. Every run is here, and every run passed its checks.

## The final night: 88205926

The figures are medians, with the worst run in brackets, and the night is the one with cleanup unless it says otherwise.
**Every aim was missed, and the night is no faster than at 3687fa0c beyond the noise.**

| Figure | 0.5.0 | New | Ratio | Aim |
| --- | --- | --- | --- | --- |
| 1,000 nodes: nodes' CPU a backup, ms | 7.93 (8.56) | 2.78 (3.00) | 0.35 | 0.19 |
| 1,000 nodes: window, s | 19.37 (20.77) | 8.57 (9.01) | 0.44 | 0.26 |
| 1,000 nodes: first night, s | 41.55 (64.65) | 16.13 (17.19) | 0.39 | 0.33 |
| 16 nodes: nodes' CPU a backup, ms | 2.95 (3.20) | 1.82 (2.02) | 0.62 | 0.48 |
| 16 nodes: window, s | 9.96 (11.09) | 6.99 (7.04) | 0.70 | 0.54 |
| 16 nodes: p99, ms | 646 (776) | 426 (672) | 0.66 | 0.65 |

**The ratios on 16 nodes flatter the new code.** Two of 0.5.0's runs waited long for their host, and only one new run did. In the one quiet pair the ratios were 0.82, 0.88 and 1.26.

The commands were `lockvault bench night --nights 2`, without and with `--nodes 1000`. Each run compared both listings and 108,160 restores, and no window was held open for cleanup. The cells give the three runs in order.

| | 16 nodes, 0.5.0 | 16 nodes, new | 1,000 nodes, 0.5.0 | 1,000 nodes, new |
| --- | --- | --- | --- | --- |
| Night 1: window, s | 22.33, 14.88, 14.60 | 19.24, 14.04, 13.72 | 64.65, 41.26, 41.55 | 17.19, 15.14, 16.13 |
| p99, ms | 2266, 1260, 1424 | 1958, 1210, 1100 | 6894, 3955, 4466 | 1717, 1494, 1407 |
| Nodes' CPU, s | 312.8, 199.1, 199.9 | 230.2, 174.4, 183.6 | 1333.4, 864.4, 865.9 | 258.6, 234.5, 245.3 |
| Retries | 0, 0, 0 | 17, 68, 16 | 24, 0, 7 | 24, 26, 25 |
| Night 2: window, s | 9.96, 11.09, 7.97 | 6.99, 6.48, 7.04 | 19.15, 19.37, 20.77 | 8.57, 9.01, 8.52 |
| p50, ms | 370, 405, 294 | 266, 244, 249 | 708, 729, 745 | 316, 324, 317 |
| p99, ms | 646, 776, 535 | 426, 377, 672 | 1509, 1440, 1879 | 613, 687, 578 |
| Slowest, ms | 1270, 1540, 981 | 832, 783, 1134 | 2491, 2433, 2895 | 915, 1013, 868 |
| Nodes' CPU, s | 166.4, 153.4, 127.7 | 94.8, 85.7, 105.1 | 412.2, 410.6, 445.3 | 140.6, 155.8, 144.4 |
| Clients' CPU, s | 64.3, 67.1, 56.0 | 53.2, 50.2, 55.9 | 60.4, 60.5, 63.1 | 56.3, 58.0, 55.7 |
| Nodes' memory, GiB | 5.8, 5.8, 6.7 | 7.1, 7.1, 6.8 | 29, 30, 30 | 33, 31, 32 |
| Retries | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | 0, 8, 0 |
| Thousands of chunks reclaimed in the window | 174, 172, 173 | 157, 149, 142 | 184, 173, 182 | 155, 153, 150 |
| Whole run, s | 73.7, 64.4, 55.0 | 65.1, 54.0, 53.7 | 185.7, 154.4, 159.4 | 86.9, 86.9, 86.1 |
| Machine's CPU, s | 1593, 1346, 1227 | 1302, 1154, 1211 | 4537, 3748, 3850 | 1990, 2005, 1992 |
| Waited for the host, s | 76.5, 111.2, 1.2 | 110.7, 0.4, 0.8 | 8.1, 1.9, 1.6 | 1.5, 0.8, 0.8 |
| Duplicates after a last cleanup | 14, 0, 0 | 9, 0, 0 | 0, 0, 0 | 0, 0, 0 |
| Fullest cell against the mean | 1.00 | 1.00 | 1.22, 1.14, 1.14 | 8.02, 7.96, 7.85 |

The nodes' CPU is counted to the end of the window, and not until they are idle. The new code reclaims 10 to 18% fewer chunks by then, so some of its gain may be cleanup that is done later.
The figures on 1,000 nodes are a young store's. First nights still retry more than 0.5.0's, though [far less than they did](night-short-of-cpu.md).

## Before the last mends: 3687fa0c

Machines differ, so each aim is a ratio to 0.5.0. The figures are medians, with the worst run in brackets, and the night is the one with cleanup unless it says otherwise.
**Every aim for the night was missed. On a host that was short of processors, 16 nodes were slower than with 0.5.0.** The fixes that came after 3687fa0c were not measured.

| Figure | 0.5.0 | New | Ratio | Aim | Verdict |
| --- | --- | --- | --- | --- | --- |
| 1,000 nodes: nodes' CPU a backup, ms | 8.33 (9.26) | 2.91 (3.09) | 0.35 | 0.19 | Missed |
| 1,000 nodes: window, s | 20.73 (22.89) | 9.02 (9.39) | 0.44 | 0.26 | Missed |
| 1,000 nodes: first night, s | 43.56 (65.93) | 16.65 (16.70) | 0.38 | 0.33 | Missed |
| 16 nodes: nodes' CPU a backup, ms | 2.38 (2.64) | 1.78 (1.79) | 0.75 | 0.48 | Missed |
| 16 nodes: window, s | 7.33 (7.88) | 6.40 (6.41) | 0.87 | 0.54 | Missed |
| 16 nodes: p99, ms | 539 (550) | 425 (449) | 0.79 | 0.65 | Missed |
| 16 nodes on a noisy host: nodes' CPU a backup, ms | 2.78 (3.52) | 2.91 (3.09) | 1.05 | | No gain |
| The same: window, s | 9.79 (15.91) | 14.59 (17.42) | 1.49 | | **Worse** |
| The same: p99, ms | 667 (1,368) | 3,873 (4,428) | 5.8 | | **Worse** |
| Nodes' CPU for a new random GB, s | 21.2 (33.5) | 16.5 (17.4) | 0.78 | 0.56 | Missed |
| The same, already stored | 2.62 (2.86) | 0.96 (1.04) | 0.37 | 0.31 | Missed |
| The same, restored | 5.96 (6.01) | 2.20 (2.23) | 0.37 | 0.50 | Met |

The rows for a GB are of 1705f19f, from [the cost of a byte](cost-of-a-byte.md#a-third-attempt). The aims for 16 nodes were set for the fifth night of five, and these runs had two.

**The figures on 1,000 nodes are a young store's**, whose chunks lie in few of the 50 cells. In [single runs of a trial build](stints.md#the-gap-between-rounds), a store with chunks in every cell
took 12.1 s and 4.1 ms a backup, against a young one's 9.8 s and 3.1 ms. That stands in for 25 nights or more, and is no better than 718620e0 below.

### A young store on 1,000 nodes

`lockvault bench night --nodes 1000 --nights 2`. Each run compared both listings and 108,160 restores, and no window was held open for cleanup.

| Night | Pair | Build | Window, s | p50, ms | p99, ms | Slowest, ms | Nodes' CPU, s | Clients' CPU, s | Nodes' memory, GiB | Duplicate chunks | Retries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 0.5.0 | 65.93 | 2320 | 6994 | 13102 | 1374.7 | 214.7 | 29 | 8751 | 1 |
| 1 | 1 | New | 16.70 | 602 | 1671 | 3010 | 259.7 | 143.3 | 29 | 4090 | 444 |
| 1 | 2 | 0.5.0 | 43.53 | 1564 | 3785 | 7581 | 919.7 | 157.7 | 30 | 6478 | 0 |
| 1 | 2 | New | 15.82 | 570 | 1580 | 3003 | 245.6 | 141.0 | 30 | 3591 | 138 |
| 1 | 3 | 0.5.0 | 43.56 | 1588 | 4690 | 7563 | 900.5 | 157.1 | 28 | 5645 | 4 |
| 1 | 3 | New | 16.65 | 597 | 1722 | 2555 | 252.1 | 143.2 | 27 | 5193 | 223 |
| 2 | 1 | 0.5.0 | 22.89 | 860 | 1797 | 3134 | 481.4 | 64.5 | 30 | 3238 | 0 |
| 2 | 1 | New | 9.39 | 341 | 714 | 1115 | 160.7 | 60.0 | 32 | 1675 | 0 |
| 2 | 2 | 0.5.0 | 19.23 | 707 | 1544 | 2438 | 413.3 | 58.2 | 31 | 4 | 0 |
| 2 | 2 | New | 8.59 | 322 | 605 | 920 | 144.3 | 56.8 | 32 | 0 | 12 |
| 2 | 3 | 0.5.0 | 20.73 | 744 | 1788 | 3207 | 433.2 | 61.2 | 29 | 2373 | 0 |
| 2 | 3 | New | 9.02 | 327 | 645 | 975 | 151.2 | 59.8 | 31 | 288 | 0 |

| Pair | Build | Whole run, s | Machine's CPU, s | Waited for the host, s | Chunks reclaimed in the window | Duplicates after a last cleanup | Fullest cell against the mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.5.0 | 192.4 | 4713 | 23.80 | 177,424 | 13 | 1.18 |
| 1 | New | 87.7 | 2010 | 1.16 | 149,227 | 30 | 7.94 |
| 2 | 0.5.0 | 163.8 | 3896 | 1.60 | 184,983 | 4 | 1.22 |
| 2 | New | 86.8 | 1987 | 0.48 | 154,498 | 0 | 9.23 |
| 3 | 0.5.0 | 160.0 | 3814 | 2.82 | 176,895 | 0 | 1.16 |
| 3 | New | 90.2 | 2025 | 0.72 | 157,524 | 0 | 7.89 |

The new code is faster in every pair, and the whole run takes 0.52 of the machine's CPU. Three things are worse than in 0.5.0:

- The fullest cell holds 7.9 to 9.2 times the mean. The arithmetic for [stints](stints.md#stints) gave six.
- The first night had 138 to 444 retries, against 0 to 4, and at most 34 at 718620e0. No backup failed. The cause was not looked for.
- It reclaimed 11 to 16% fewer chunks inside the window, so some of the gain may be cleanup that was done later.

### Sixteen nodes on a noisy host and a quiet one

`lockvault bench night --nights 2`, with the same checks. No window was held open for cleanup.
Every run of the first series waited long for its host's processors. So one more series ran, on a new machine, which was quiet.

| Host | Night | Pair | Build | Window, s | p50, ms | p99, ms | Slowest, ms | Nodes' CPU, s | Clients' CPU, s | Nodes' memory, GiB | Duplicate chunks | Retries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Noisy | 1 | 1 | 0.5.0 | 24.57 | 845 | 2655 | 5169 | 324.4 | 197.5 | 4.3 | 4145 | 1 |
| Noisy | 1 | 1 | New | 23.64 | 809 | 2502 | 3348 | 255.7 | 189.0 | 5.3 | 5272 | 433 |
| Noisy | 1 | 2 | 0.5.0 | 19.36 | 706 | 1784 | 3525 | 251.2 | 166.2 | 4.2 | 5912 | 3 |
| Noisy | 1 | 2 | New | 18.59 | 667 | 1933 | 3280 | 227.3 | 165.9 | 5.2 | 3520 | 185 |
| Noisy | 1 | 3 | 0.5.0 | 20.37 | 717 | 2115 | 3883 | 258.0 | 165.7 | 4.1 | 7996 | 23 |
| Noisy | 1 | 3 | New | 19.93 | 687 | 2166 | 3018 | 233.6 | 176.7 | 5.2 | 2559 | 270 |
| Noisy | 2 | 1 | 0.5.0 | 15.91 | 545 | 1368 | 2170 | 183.0 | 84.5 | 5.7 | 83 | 0 |
| Noisy | 2 | 1 | New | 17.42 | 513 | 3873 | 4437 | 160.7 | 71.0 | 6.8 | 635 | 17 |
| Noisy | 2 | 2 | 0.5.0 | 9.46 | 353 | 614 | 1246 | 128.5 | 59.6 | 5.7 | 9 | 0 |
| Noisy | 2 | 2 | New | 14.59 | 388 | 4428 | 4617 | 137.9 | 68.7 | 8.3 | 486 | 0 |
| Noisy | 2 | 3 | 0.5.0 | 9.79 | 372 | 667 | 1176 | 144.6 | 61.2 | 5.7 | 1296 | 0 |
| Noisy | 2 | 3 | New | 12.82 | 463 | 1222 | 2207 | 151.4 | 77.3 | 6.8 | 1190 | 69 |
| Quiet | 1 | 1 | 0.5.0 | 18.07 | 612 | 2094 | 3626 | 273.0 | 176.8 | 4.1 | 5591 | 16 |
| Quiet | 1 | 1 | New | 12.55 | 452 | 1095 | 1969 | 182.1 | 135.5 | 5.3 | 4021 | 115 |
| Quiet | 1 | 2 | 0.5.0 | 12.95 | 450 | 1257 | 1969 | 197.0 | 134.0 | 4.0 | 5554 | 0 |
| Quiet | 1 | 2 | New | 12.58 | 443 | 1195 | 1715 | 180.5 | 138.0 | 5.3 | 4021 | 29 |
| Quiet | 1 | 3 | 0.5.0 | 13.32 | 478 | 1221 | 2224 | 199.2 | 136.7 | 4.1 | 5057 | 0 |
| Quiet | 1 | 3 | New | 12.04 | 426 | 1033 | 1686 | 172.7 | 133.1 | 5.3 | 6421 | 16 |
| Quiet | 2 | 1 | 0.5.0 | 7.88 | 287 | 539 | 1104 | 137.4 | 56.0 | 5.7 | 1386 | 0 |
| Quiet | 2 | 1 | New | 6.36 | 238 | 401 | 698 | 92.9 | 55.8 | 7.2 | 407 | 0 |
| Quiet | 2 | 2 | 0.5.0 | 7.19 | 263 | 498 | 958 | 123.7 | 54.8 | 5.7 | 0 | 0 |
| Quiet | 2 | 2 | New | 6.40 | 237 | 449 | 880 | 92.3 | 54.9 | 7.1 | 0 | 0 |
| Quiet | 2 | 3 | 0.5.0 | 7.33 | 260 | 550 | 1102 | 123.5 | 56.7 | 5.7 | 0 | 0 |
| Quiet | 2 | 3 | New | 6.41 | 236 | 425 | 752 | 92.0 | 57.7 | 7.2 | 0 | 0 |

The cells below give the three runs in order. The last quiet run's totals included the next section's benchmarks, so its machine's CPU is not known.

| Host | Build | Whole run, s | Machine's CPU, s | Waited for the host, s | Chunks reclaimed in the window | Duplicates after a last cleanup |
| --- | --- | --- | --- | --- | --- | --- |
| Noisy | 0.5.0 | 90, 74, 73 | 1679, 1436, 1491 | 513, 203, 197 | 172978, 169130, 180861 | 58, 0, 0 |
| Noisy | New | 82, 78, 75 | 1482, 1436, 1477 | 346, 257, 259 | 165128, 166064, 159566 | 5, 0, 0 |
| Quiet | 0.5.0 | 58, 49, 50 | 1384, 1189, 1172 | 2.6, 0.4, 0.3 | 171234, 170635, 173711 | 43, 0, 0 |
| Quiet | New | 50, 50, 48 | 1145, 1170, unknown | 0.4, 0.4, at most 11 | 139919, 147606, 145589 | 0, 0, 0 |

On the quiet host the new code won every pair, but is no faster than 718620e0. It reclaimed 13 to 18% fewer chunks inside the window, and in pair 2 the whole run saved only 2% of the machine's CPU.

**On the noisy host its second night lost every pair**, even the first, in which it waited less for the host than 0.5.0 did. In two runs, some backups took over 4 s. Likely causes were [traced later](night-short-of-cpu.md).
[Haste in a rush](failover.md#haste-in-a-rush) is a guess for the retries. But the night with the worst p99 had no retry, so it may not explain the stalls.

### An upgrade, and S3

These ran once each on the quiet machine, with no run of 0.5.0, which has neither. Both passed their checks.

```sh
go test ./e2e/upgrade -run xxx -bench Upgrade -benchtime 1x
go test ./e2e/s3 -run xxx -bench 'SmallObjects|LargeObjects' -benchtime 1x
```

| Figure | One run | Aim | Verdict |
| --- | --- | --- | --- |
| The slowest of 150,800 backups during an upgrade | 0.63 s | Under 2 s | Met |
| Puts of 4 KiB | 5,607 a second | 5,000 | Met |
| One put of 512 MiB | 247 MB/s: 82% of `backup`'s 300 | 80% | Met, narrowly |
| The same in parts of 8 MiB | 174 MB/s: 58% | 80% | Missed |
| One get of 512 MiB, which writes no file | 1,459 MB/s: 87% of `restore`'s 1,669 | 80% | Met |
| A page of a listing | 25 ms among 50,000 objects | 100 ms among a million | Not measured at that size |

Gets of 4 KiB, 64 at once, ran at 1,730 a second. The nodes' CPU was 0.80 ms a put, 4.4 a get and 12.1 a delete.
They used 2.9 CPU seconds during the first page after a restart of all nodes. That page's time and the rate of deletes were cut from the output that was kept.

## Before stints: 718620e0

Machines differ, so each aim is a ratio to 0.5.0. The figures are medians, with the worst run in brackets, and the night is the one with cleanup unless it says otherwise.
**Every aim for the nodes and the window was missed.** In this section, "new" means 718620e0.

| Figure | 0.5.0 | New | Ratio | Aim | Verdict |
| --- | --- | --- | --- | --- | --- |
| 1,000 nodes: nodes' CPU a backup, ms | 8.09 (8.93) | 3.67 (4.67) | 0.45 | 0.19 | Missed |
| 1,000 nodes: window, s | 19.69 (22.11) | 11.07 (14.01) | 0.56 | 0.26 | Missed |
| 1,000 nodes: first night, s | 44.49 (64.69) | 19.33 (26.18) | 0.43 | 0.33 | Missed |
| 16 nodes: nodes' CPU a backup, ms | 2.58 (2.61) | 1.81 (2.22) | 0.70 | 0.48 | Missed |
| 16 nodes: window, s | 7.79 (7.95) | 6.45 (7.36) | 0.83 | 0.54 | Missed |
| 16 nodes: p99, ms | 505 (541) | 416 (768) | 0.82 | 0.65 | Missed |
| Nodes' CPU for a new random GB, s | 20.08 (20.47) | 14.98 (15.72) | 0.75 | 0.56 | Missed |
| The same, already stored | 2.48 (2.59) | 1.03 (1.06) | 0.42 | 0.31 | Missed |
| The same, restored | 5.77 (5.87) | 4.37 (4.43) | 0.76 | 0.50 | Missed |
| The client's CPU for a new random GB, s | 3.70 (3.73) | 3.48 (3.54) | 0.94 | No rise | Met |
| The same, already stored | 1.64 (1.66) | 1.49 (1.56) | 0.91 | No rise | Met |
| The same, restored | 2.85 (2.93) | 2.39 (2.43) | 0.84 | No rise | Met |

**The runs on 16 nodes had two nights, to save time.** The aims and the earlier runs below are of the fifth night of five, which is cheaper: 0.5.0 took 2.14 ms a backup there.
So compare these runs with each other, and not with those.

The nodes' CPU is what `bench night` prints for each night. The machine's CPU covers the whole run, with its start, clients and checks: its ratio is 0.61 on 1,000 nodes, and 0.93 on 16.
The wait for the host is added up over all processors and the whole run.

These runs do not measure text, a night after 100 nights, or the [other aims](#against-the-aims) that the earlier runs left out.
Nor do they say what each change gains by itself. A comparison of [the index's hubs](index-hubs.md) alone was planned, and not run for lack of time.

### Two nights on 1,000 nodes

`lockvault bench night --nodes 1000 --nights 2`. Each run compared both listings and 108,160 restores, and no window was held open for cleanup.

| Night | Pair | Build | Window, s | p50, ms | p99, ms | Slowest, ms | Nodes' CPU, s | Clients' CPU, s | Nodes' memory, GiB | Duplicate chunks | Retries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 0.5.0 | 64.69 | 2196 | 6517 | 15631 | 1352.2 | 207.8 | 29 | 7027 | 0 |
| 1 | 1 | New | 19.33 | 700 | 1843 | 3177 | 310.0 | 147.4 | 33 | 3772 | 0 |
| 1 | 2 | 0.5.0 | 43.42 | 1545 | 5378 | 9664 | 911.8 | 153.7 | 29 | 6580 | 143 |
| 1 | 2 | New | 18.40 | 665 | 1805 | 2896 | 295.8 | 144.0 | 31 | 4387 | 5 |
| 1 | 3 | 0.5.0 | 44.49 | 1585 | 4736 | 8196 | 936.3 | 155.3 | 28 | 4494 | 36 |
| 1 | 3 | New | 26.18 | 945 | 2608 | 4651 | 439.3 | 172.5 | 32 | 4269 | 34 |
| 2 | 1 | 0.5.0 | 22.11 | 804 | 1779 | 2794 | 464.2 | 63.6 | 30 | 803 | 0 |
| 2 | 1 | New | 11.07 | 399 | 843 | 1587 | 190.8 | 60.0 | 36 | 2275 | 0 |
| 2 | 2 | 0.5.0 | 19.69 | 721 | 1744 | 2986 | 420.5 | 59.5 | 30 | 0 | 0 |
| 2 | 2 | New | 10.54 | 372 | 824 | 1534 | 185.7 | 60.2 | 35 | 0 | 0 |
| 2 | 3 | 0.5.0 | 19.32 | 729 | 1635 | 2779 | 413.5 | 56.9 | 30 | 507 | 2 |
| 2 | 3 | New | 14.01 | 482 | 1431 | 1941 | 243.0 | 71.3 | 35 | 0 | 0 |

| Pair | Build | Whole run, s | Machine's CPU, s | Waited for the host, s | Chunks reclaimed in the window | Duplicates after a last cleanup | Fullest cell against the mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.5.0 | 189.1 | 4622 | 22.01 | 181,255 | 23 | 1.14 |
| 1 | New | 123.0 | 2644 | 3.85 | 176,107 | 0 | 1.09 |
| 2 | 0.5.0 | 155.7 | 3800 | 2.27 | 181,460 | 0 | 1.18 |
| 2 | New | 121.4 | 2640 | 2.72 | 174,967 | 0 | 1.12 |
| 3 | 0.5.0 | 180.2 | 4324 | 4.19 | 179,476 | 0 | 1.18 |
| 3 | New | 149.3 | 3357 | 3.49 | 169,718 | 0 | 1.09 |

The new code is faster in every pair, and its cells now fill evenly. Its nodes take 5 to 6 GiB more memory on the second night.
It is no faster than the earlier state below (10.5 s and 3.41 ms), in which most cells were idle. The two were not run in turn.

0.5.0's slowest run also waited longest for its host. The new code's third run was a quarter to two fifths slower than its other two, with no such wait. The cause is not known.

### Two nights on 16 nodes

`lockvault bench night --nights 2`, with the same checks. No window was held open for cleanup. The whole run includes the large backup of the next section.

| Night | Pair | Build | Window, s | p50, ms | p99, ms | Slowest, ms | Nodes' CPU, s | Clients' CPU, s | Nodes' memory, GiB | Duplicate chunks | Retries |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 0.5.0 | 16.93 | 606 | 1577 | 2853 | 262.0 | 170.3 | 4.0 | 9073 | 0 |
| 1 | 1 | New | 12.94 | 460 | 1179 | 2002 | 186.7 | 140.7 | 5.3 | 4124 | 0 |
| 1 | 2 | 0.5.0 | 14.13 | 506 | 1344 | 1965 | 212.3 | 145.8 | 4.1 | 5284 | 0 |
| 1 | 2 | New | 13.00 | 465 | 1151 | 1714 | 183.8 | 141.3 | 5.3 | 6249 | 0 |
| 1 | 3 | 0.5.0 | 13.43 | 480 | 1249 | 1890 | 204.2 | 139.3 | 4.0 | 6009 | 0 |
| 1 | 3 | New | 13.28 | 470 | 1282 | 2067 | 192.4 | 143.5 | 5.3 | 3977 | 0 |
| 2 | 1 | 0.5.0 | 7.79 | 293 | 541 | 991 | 135.9 | 60.1 | 5.7 | 3094 | 0 |
| 2 | 1 | New | 6.45 | 238 | 416 | 813 | 93.2 | 57.0 | 7.0 | 0 | 0 |
| 2 | 2 | 0.5.0 | 7.95 | 295 | 499 | 1035 | 134.2 | 58.5 | 6.2 | 0 | 0 |
| 2 | 2 | New | 6.39 | 242 | 377 | 897 | 94.1 | 57.0 | 7.2 | 1688 | 0 |
| 2 | 3 | 0.5.0 | 7.27 | 266 | 505 | 913 | 122.9 | 55.9 | 5.7 | 0 | 0 |
| 2 | 3 | New | 7.36 | 257 | 768 | 1185 | 115.4 | 58.9 | 6.6 | 1160 | 0 |

| Pair | Build | Whole run, s | Machine's CPU, s | Waited for the host, s | Chunks reclaimed in the window | Duplicates after a last cleanup | Fullest cell against the mean |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 0.5.0 | 72.6 | 1432 | 2.51 | 174,718 | 29 | 1.00 |
| 1 | New | 67.8 | 1254 | 0.98 | 155,743 | 0 | 1.00 |
| 2 | 0.5.0 | 71.2 | 1347 | 5.72 | 164,591 | 0 | 1.00 |
| 2 | New | 67.1 | 1243 | 0.88 | 157,172 | 0 | 1.00 |
| 3 | 0.5.0 | 69.4 | 1290 | 1.90 | 172,919 | 0 | 1.00 |
| 3 | New | 71.1 | 1288 | 5.89 | 166,362 | 0 | 1.00 |

The nodes' CPU fell in every pair, and their memory rose by about 1 GiB. In pair 3 the new code lost on the second night's window, and its p99 was the worst of the six.
At both sizes and in every pair, it reclaimed 3 to 11% fewer chunks inside the window, so a little of the gain may be cleanup that was done later. The cause was not looked for.

### A GB of random bytes

This ran after each run on 16 nodes, on one new cluster each time, by [the manual's method](figures-before-0.8.0.md#one-large-backup) with seed 31. The restored bytes matched.
The cells give the three runs in order.

| Nodes' CPU, s a GB | 0.5.0 | New | Ratio of medians |
| --- | --- | --- | --- |
| Random, new | 20.47, 19.97, 20.08 | 15.72, 14.98, 14.38 | 0.75 |
| Random, already stored | 2.26, 2.59, 2.48 | 1.03, 0.93, 1.06 | 0.42 |
| Random, 2% changed | 1.87, 1.97, 2.03 | 1.74, 1.87, 1.70 | 0.88 |
| Random, restored | 5.39, 5.87, 5.77 | 4.43, 4.37, 4.28 | 0.76 |

| Client's CPU, s a GB | 0.5.0 | New | Ratio of medians |
| --- | --- | --- | --- |
| Random, new | 3.70, 3.73, 3.70 | 3.54, 3.48, 3.25 | 0.94 |
| Random, already stored | 1.60, 1.64, 1.66 | 1.56, 1.48, 1.49 | 0.91 |
| Random, 2% changed | 1.21, 1.23, 1.27 | 1.23, 1.20, 1.18 | 0.98 |
| Random, restored | 2.72, 2.85, 2.93 | 2.43, 2.33, 2.39 | 0.84 |

| Wall time, s a GB | 0.5.0 | New | Ratio of medians |
| --- | --- | --- | --- |
| Random, new | 1.70, 1.79, 1.95 | 1.85, 1.73, 1.97 | 1.03 |
| Random, already stored | 0.32, 0.32, 0.30 | 0.37, 0.34, 0.36 | 1.12 |
| Random, 2% changed | 0.37, 0.37, 0.36 | 0.35, 0.36, 0.39 | 0.97 |
| Random, restored | 0.58, 0.56, 0.69 | 0.71, 0.61, 0.66 | 1.14 |

The client's restore, which the earlier state had made a third dearer, is now cheaper than 0.5.0's in every pair.
Nothing is clearly faster by the clock. A GB that is already stored took longer in every pair, and a restore in two of three.

## An earlier state: c61d9be3 and ae22c02d

These runs came before small packs were placed evenly. In all that follows, "new" means those two builds.

### Against the aims

Machines differ, so each aim is a ratio to 0.5.0. The figures are medians, and the night is the one with cleanup unless it says otherwise.

| Figure | 0.5.0 | New | Ratio | Aim | Verdict |
| --- | --- | --- | --- | --- | --- |
| 1,000 nodes: nodes' CPU a backup, ms | 9.76 | 3.41 | 0.35 | 0.19 (7.9 to 1.5) | Missed |
| 1,000 nodes: window, s | 25.8 | 10.5 | 0.41 | 0.26 (19.3 to 5) | Missed |
| 1,000 nodes: first night, s | 65.5 | 18.7 | 0.29 | 0.33 (42 to 14) | Not shown: see below |
| 16 nodes: nodes' CPU a backup, ms | 2.14 | 2.14 | 1.00 | 0.48 (2.1 to 1.0) | Missed, with no gain |
| 16 nodes: window, s | 6.57 | 6.61 | 1.01 | 0.54 (6.5 to 3.5) | Missed, with no gain |
| 16 nodes: p99, ms | 431 | 415 | 0.96 | 0.65 (430 to 280) | Missed, and within 0.5.0's range |
| Nodes' CPU for a new random GB, s | 19.2 | 15.2 | 0.79 | 0.56 (17 to 9.5) | Missed |
| The same, already stored | 2.38 | 1.00 | 0.42 | 0.31 (1.6 to 0.5) | Missed |
| The same, restored | 5.81 | 4.04 | 0.70 | 0.50 (5 to 2.5) | Missed |
| The client's CPU for those three, s | 3.59, 1.55, 2.92 | 3.39, 1.53, 3.89 | 0.94, 0.99, 1.33 | No rise | Missed for the restore |

**The medians on 1,000 nodes flatter the new code.** Two of 0.5.0's runs waited long for their host's processors, and only one new run did.
Against 0.5.0's one quiet run, the three ratios are 0.40, 0.49 and 0.39, and all miss.

These runs do not measure the other aims: what cleanup adds over ten pairs, faults at the peak, separate machines, a GB on 128 nodes,
the busiest cell's share, index reads, disk for each byte, and small edits.

### 1,000 nodes on one machine

`lockvault bench night --nodes 1000 --nights 2`. The new code is c61d9be3, as it was before a rebase onto other changes.
The last column is how long the machine's processors waited for their host, added up over the whole run. Runs took 111 to 218 s.
Both runs of pair 1 and 0.5.0's of pair 3 waited long, and the new one of pair 2 a little.

| Night | Pair | Build | Window, s | p50, ms | p99, ms | Slowest, ms | Nodes' CPU, s | Clients' CPU, s | Duplicate chunks | Retries | Waited, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 0.5.0 | 65.5 | 2271 | 6950 | 12859 | 1303.9 | 212.8 | 3824 | 0 | 390 |
| 1 | 1 | New | 48.8 | 1564 | 4990 | 8532 | 596.4 | 214.6 | 5396 | 43 | 749 |
| 1 | 2 | 0.5.0 | 47.6 | 1687 | 4634 | 8713 | 970.4 | 156.2 | 5365 | 7 | 4 |
| 1 | 2 | New | 18.7 | 658 | 2042 | 3409 | 292.2 | 145.9 | 5970 | 46 | 54 |
| 1 | 3 | 0.5.0 | 66.4 | 2262 | 8758 | 14619 | 1259.0 | 188.7 | 4689 | 72 | 458 |
| 1 | 3 | New | 18.5 | 672 | 1823 | 3358 | 281.2 | 143.0 | 6809 | 3 | 3 |
| 2 | 1 | 0.5.0 | 27.1 | 941 | 2984 | 4767 | 537.9 | 66.8 | 1289 | 0 | 390 |
| 2 | 1 | New | 14.3 | 483 | 1699 | 2640 | 231.7 | 60.7 | 162 | 0 | 749 |
| 2 | 2 | 0.5.0 | 21.3 | 778 | 1731 | 2544 | 447.0 | 59.7 | 0 | 0 | 4 |
| 2 | 2 | New | 10.2 | 376 | 810 | 1304 | 177.1 | 56.7 | 0 | 0 | 54 |
| 2 | 3 | 0.5.0 | 25.8 | 969 | 1856 | 3572 | 507.3 | 65.7 | 955 | 0 | 458 |
| 2 | 3 | New | 10.5 | 388 | 787 | 1313 | 177.2 | 57.4 | 3926 | 0 | 3 |

Each run compared 108,160 restores, and had no duplicate after a last cleanup. No window was held open for cleanup. The nodes took 27 to 30 GiB.

The fullest cell held 47.4, 47.1 and 47.2 times the mean, against 1.17, 1.14 and 1.21 with 0.5.0. That is the
[cost of keeping small packs in two cells](night-on-many-cells.md#small-packs-keep-to-two-cells) when all cells report one disk.
So the new figure is of a cluster in which most cells are idle. A store whose chunks lie in every cell was not measured.

### 16 nodes

`lockvault bench night`. The new code is ae22c02d. No run waited more than 5 s for its host, yet 0.5.0's first was its slowest on every night.

| Night | Pair | Build | Window, s | p50, ms | p99, ms | Slowest, ms | Nodes' CPU, s | Clients' CPU, s | Duplicate chunks |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 0.5.0 | 17.49 | 607 | 1776 | 2763 | 269.0 | 175.2 | 4886 |
| 1 | 1 | New | 13.47 | 486 | 1133 | 1714 | 204.9 | 140.3 | 7405 |
| 1 | 2 | 0.5.0 | 12.78 | 448 | 1243 | 1653 | 190.6 | 130.4 | 5179 |
| 1 | 2 | New | 13.53 | 489 | 1174 | 1875 | 204.0 | 139.7 | 9509 |
| 1 | 3 | 0.5.0 | 13.95 | 493 | 1320 | 2180 | 213.2 | 143.8 | 7177 |
| 1 | 3 | New | 13.47 | 483 | 1177 | 1810 | 203.7 | 139.7 | 9231 |
| 2 | 1 | 0.5.0 | 5.91 | 223 | 387 | 541 | 88.0 | 50.4 | 4886 |
| 2 | 1 | New | 5.82 | 220 | 342 | 471 | 83.4 | 53.2 | 7405 |
| 2 | 2 | 0.5.0 | 5.52 | 210 | 341 | 455 | 79.1 | 48.8 | 5179 |
| 2 | 2 | New | 5.58 | 210 | 357 | 465 | 83.4 | 50.0 | 9509 |
| 2 | 3 | 0.5.0 | 5.62 | 214 | 336 | 421 | 82.2 | 49.1 | 7177 |
| 2 | 3 | New | 5.44 | 208 | 305 | 393 | 80.8 | 46.9 | 9231 |
| 3 | 1 | 0.5.0 | 6.39 | 243 | 384 | 491 | 101.4 | 53.7 | 4895 |
| 3 | 1 | New | 6.06 | 228 | 395 | 627 | 88.1 | 57.0 | 7413 |
| 3 | 2 | 0.5.0 | 5.82 | 220 | 340 | 463 | 84.4 | 54.7 | 5179 |
| 3 | 2 | New | 5.76 | 220 | 325 | 403 | 87.7 | 51.0 | 9509 |
| 3 | 3 | 0.5.0 | 5.81 | 221 | 328 | 433 | 87.1 | 55.0 | 7177 |
| 3 | 3 | New | 5.84 | 220 | 365 | 450 | 86.0 | 55.5 | 9240 |
| 4 | 1 | 0.5.0 | 6.09 | 233 | 368 | 524 | 98.1 | 49.2 | 4895 |
| 4 | 1 | New | 5.54 | 210 | 305 | 392 | 85.1 | 47.4 | 7413 |
| 4 | 2 | 0.5.0 | 5.24 | 201 | 291 | 357 | 80.0 | 44.1 | 5179 |
| 4 | 2 | New | 5.55 | 211 | 324 | 462 | 85.9 | 48.2 | 9509 |
| 4 | 3 | 0.5.0 | 5.47 | 208 | 308 | 378 | 85.6 | 46.8 | 7177 |
| 4 | 3 | New | 5.60 | 213 | 339 | 412 | 84.2 | 51.7 | 9240 |
| 5 | 1 | 0.5.0 | 7.19 | 274 | 431 | 507 | 123.0 | 50.4 | 94 |
| 5 | 1 | New | 6.51 | 245 | 415 | 505 | 110.5 | 47.8 | 0 |
| 5 | 2 | 0.5.0 | 6.51 | 241 | 408 | 481 | 109.9 | 47.6 | 181 |
| 5 | 2 | New | 6.61 | 250 | 417 | 512 | 111.2 | 49.2 | 0 |
| 5 | 3 | 0.5.0 | 6.57 | 244 | 431 | 499 | 111.4 | 47.8 | 0 |
| 5 | 3 | New | 6.64 | 252 | 405 | 665 | 111.4 | 49.0 | 0 |

Each run compared 120,640 restores. No backup was retried, and no window was held open for cleanup.

The [changes to applying](night-on-many-cells.md#applying), which saved 8% in profiles on a busy machine, do not show in the total.
The first night left more duplicates: 7,405 to 9,509 against 4,886 to 7,177. The cause was not looked for. Night 5's cleanup removed them all.

### The CPU for a GB

This ran after each run on 16 nodes, with the same builds and [the manual's method](figures-before-0.8.0.md#one-large-backup).
To save time, each run used one new cluster for each kind of data, and not the median of three. The cells give the three runs in order.

| Nodes' CPU, s a GB | 0.5.0 | New | Ratio of medians |
| --- | --- | --- | --- |
| Random, new | 19.21, 19.12, 22.27 | 15.21, 16.86, 15.10 | 0.79 |
| Random, already stored | 2.38, 2.20, 2.48 | 0.93, 1.03, 1.00 | 0.42 |
| Random, 2% changed | 1.85, 1.71, 1.98 | 1.52, 1.60, 1.69 | 0.86 |
| Random, restored | 5.81, 5.65, 5.89 | 3.92, 4.16, 4.04 | 0.70 |
| Text, new | 10.55, 10.77, 11.36 | 8.95, 9.66, 9.15 | 0.85 |
| Text, already stored | 2.54, 2.21, 2.74 | 0.98, 1.00, 1.30 | 0.39 |
| Text, 2% changed | 1.16, 1.18, 1.35 | 1.12, 1.17, 1.09 | 0.95 |
| Text, restored | 2.25, 2.30, 2.52 | 1.82, 2.09, 2.12 | 0.91 |

| Client's CPU, s a GB | 0.5.0 | New | Ratio of medians |
| --- | --- | --- | --- |
| Random, new | 3.59, 3.56, 3.95 | 3.39, 3.54, 3.11 | 0.94 |
| Random, already stored | 1.55, 1.53, 1.63 | 1.43, 1.53, 1.53 | 0.99 |
| Random, 2% changed | 1.19, 1.19, 1.26 | 1.19, 1.21, 1.23 | 1.02 |
| Random, restored | 2.84, 2.92, 2.99 | 3.44, 3.97, 3.89 | 1.33 |
| Text, new | 13.17, 12.89, 13.13 | 12.27, 13.07, 12.71 | 0.97 |
| Text, already stored | 1.60, 1.58, 1.61 | 1.45, 1.56, 1.56 | 0.97 |
| Text, 2% changed | 1.92, 1.89, 1.94 | 1.80, 1.87, 1.90 | 0.97 |
| Text, restored | 3.43, 3.40, 3.60 | 3.35, 3.56, 3.63 | 1.04 |

| Wall time, s a GB | 0.5.0 | New | Ratio of medians |
| --- | --- | --- | --- |
| Random, new | 1.63, 1.87, 2.12 | 1.85, 2.26, 2.04 | 1.09 |
| Random, already stored | 0.31, 0.29, 0.29 | 0.28, 0.29, 0.30 | 0.99 |
| Random, 2% changed | 0.33, 0.32, 0.39 | 0.33, 0.37, 0.35 | 1.04 |
| Random, restored | 0.63, 0.75, 0.83 | 0.72, 0.84, 0.80 | 1.07 |
| Text, new | 1.21, 1.32, 1.36 | 1.17, 1.35, 1.22 | 0.92 |
| Text, already stored | 0.29, 0.28, 0.31 | 0.29, 0.31, 0.34 | 1.05 |
| Text, 2% changed | 0.36, 0.53, 0.45 | 0.42, 0.47, 0.39 | 0.94 |
| Text, restored | 0.60, 0.64, 0.71 | 0.53, 0.76, 0.66 | 1.03 |

The client's restore of random bytes is dearer in every pair. Most of the rise is in the kernel: 0.81 to 0.86 s became 1.21 to 1.53. The cause was not looked for.
A new random GB took longer by the clock in two pairs of three, though it took less CPU.

## Figures that left the manual

They are of 0.4.0, before [R19](bugs/S3-saved-at-one-site.md) asked every cell, and have not been repeated. On 16 nodes unless they say otherwise:

| One run each of 0.4.0, all checks passed | Last night's window | p99 |
| --- | --- | --- |
| `--no-cleanup`, where night 4 took 5.3 s | 5.5 s | 342 ms |
| `--nights 2 --no-resume`, so that every handshake is a full one | 8.2 s | 610 ms |
| `--nights 2 --nodes 1000`, all on this one machine | 9.6 s | 759 ms |

With a fault at the peak, on 0.4.0, as `bench night --scale 0.4 --at-once 1024 --nights 2` on 16 of the busy machine's cores. Three runs each, and no backup failed:

| Fault | The slowest backup, s |
| --- | --- |
| `--kill-leader` | 0.67 to 0.78 |
| `--kill-entry` | 0.75 to 0.78 |
| `--pause-leader` | 1.22 to 1.67 |
| `--pause-entry` | 1.43 to 2.35 |

On 1,000 nodes, which [catalog cells](catalog-cells.md#few-against-all) also records:

Forty separate eight-core machines with 25 nodes each, set up by `lockvault init` with 1 KiB chunks and 20 ms between the sites. That makes 62 cells a site,
of which two are [catalog cells](../docs/scale.md#catalog-cells). Eight more machines made the load. Each figure is one run, and every listing and restore matched.
They are from before 0.4.0's last changes to batching and to quiet cells. Growth with the number of machines has not been measured.

```sh
lockvault bench night --config all.json --seed N --scale 0.125 --at-once 256 --nights 3 --every 20s    # on each of the eight
```

| Work | Result |
| --- | --- |
| 52,000 small backups, all new | 9.2 s |
| The next night | 5.0 s |
| The night with erasures and cleanup | 4.9 s, with a median of 174 ms and a p99 of 400 ms |
| 128 of `lockvault backup`, each of 200 MiB that compresses | 2.5 million chunks a second, with the clients' processors 75 to 95% busy |
