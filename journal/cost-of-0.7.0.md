# What the fixes of 0.7.0 cost

`lockvault bench night --nights 2` on 16 nodes and 32 idle cores, three runs of each commit in turn. Every listing and restore was right in all six.

| The second night | e991509c | 1fbd7153 | Ratio of medians |
| --- | --- | --- | --- |
| Window | 9.39, 6.95 and 6.72 s | 9.33, 8.39 and 8.62 s | 1.24 |
| The nodes' CPU | 124, 99 and 102 s | 159, 150 and 160 s | 1.56 |
| p99 | 0.57, 0.45 and 0.39 s | 0.69, 0.61 and 0.79 s | 1.53 |

The first run of e991509c waited 225 s for its host's processors, and no other over 8 s. With it, the window's median lies inside the old range.

The first night, which has nothing to compare, is unchanged. That points to [the comparison by content](last-good-backup.md), but no fix was timed by itself here.

## After the further fixes

The same method gave these figures. Every answer was right. The large backup is 16 random files of 128 MiB on 16 nodes, of which two then change.

| | e991509c | 1f15b8a6 | Ratio of medians |
| --- | --- | --- | --- |
| The second night's window | 7.91, 7.44 and 6.28 s | 10.19, 8.52 and 8.23 s | 1.15 |
| Its nodes' CPU | 118, 109 and 91 s | 175, 151 and 155 s | 1.42 |
| A large first backup | 9.68, 5.61 and 5.15 s | 7.49, 4.18 and 5.14 s | 0.92 |
| The next one | 2.17, 2.35 and 2.20 s | 2.53, 1.80 and 2.23 s | 1.02 |
| Its restore | 6.18, 6.30 and 6.23 s | 5.96, 5.22 and 5.91 s | 0.95 |

The host was busy during the first runs. Pair by pair, the night is 29%, 15% and 31% longer, so the ratio shows no gain over the first table. The large backups and restores show no cost.

## On 1,000 nodes

`lockvault bench night --nodes 1000 --nights 2`, by the same method. Both listings and 108,160 restores were right in all six runs.

| | e991509c | 669fe39e | Ratio of medians |
| --- | --- | --- | --- |
| The first night's window | 27.5, 20.6 and 19.5 s | 22.2, 23.0 and 25.1 s | 1.12 |
| The second night's window | 14.0, 11.4 and 11.4 s | 15.0, 17.4 and 17.8 s | 1.53 |
| Its nodes' CPU | 226, 180 and 189 s | 261, 297 and 298 s | 1.57 |
| Its p99 | 1.72, 0.93 and 0.97 s | 1.16, 1.67 and 1.55 s | 1.60 |
| The run's wait for its host's processors | 76, 80 and 66 s | 72, 168 and 193 s | |

The host was busier in the last two runs of 669fe39e, so the ratios may overstate the cost. In the one pair with equal waits, the second night was 7% longer and took 15% more CPU.

## The last fixes, on 16 nodes

This is by the first section's method. Both listings and 108,160 restores were right in all six runs.

| | e991509c | ff20b1d2 | Ratio of medians |
| --- | --- | --- | --- |
| The first night's window | 15.83, 14.14 and 13.13 s | 16.38, 13.36 and 13.20 s | 0.94 |
| The second night's window | 7.42, 7.50 and 6.91 s | 9.99, 8.87 and 8.48 s | 1.20 |
| Its nodes' CPU | 115, 114 and 102 s | 171, 163 and 157 s | 1.42 |
| Its p99 | 0.50, 0.81 and 0.41 s | 0.76, 0.54 and 0.53 s | 1.08 |

This night has no quick jobs, so it does not time the further passes over a tree that their alarms need.

## The last fixes, on 1,000 nodes

Every answer was right in all six runs. Only the first pair waited over 3 s for its host's processors.

| | e991509c | 7c88a9c7 | Ratio of medians |
| --- | --- | --- | --- |
| The first night's window | 23.6, 16.2 and 16.2 s | 18.4, 16.4 and 17.9 s | 1.10 |
| The second night's window | 10.9, 9.1 and 9.3 s | 12.8, 11.8 and 12.3 s | 1.33 |
| Its nodes' CPU | 183, 151 and 157 s | 246, 228 and 236 s | 1.50 |
| Its p99 | 0.84, 0.72 and 0.78 s | 0.87, 0.87 and 0.88 s | 1.12 |
