# What the fixes of 0.7.0 cost

`lockvault bench night --nights 2` on 16 nodes and 32 idle cores, three runs of each commit in turn. Every listing and restore was right in all six.

| The second night | e991509c | 1fbd7153 | Ratio of medians |
| --- | --- | --- | --- |
| Window | 9.39, 6.95 and 6.72 s | 9.33, 8.39 and 8.62 s | 1.24 |
| The nodes' CPU | 124, 99 and 102 s | 159, 150 and 160 s | 1.56 |
| p99 | 0.57, 0.45 and 0.39 s | 0.69, 0.61 and 0.79 s | 1.53 |

The first run of e991509c waited 225 s for its host's processors, and no other over 8 s. With it, the window's median lies inside the old range.

The first night, which has nothing to compare, is unchanged. That points to [the comparison by content](last-good-backup.md), but no fix was timed by itself here. The night on 1,000 nodes, and large backups and restores, have yet to be timed.
