# What the fixes of 0.5.0 cost

Nothing was tuned. 0.4.0 (45713c4) and the fixed code ran alternately, three times each, on an otherwise idle 32-core virtual machine. Every run is here, in order, and all passed their checks.
Each bug's file has the costs that a night does not show.

## `lockvault bench night`

| Seed and commit | | 0.4.0 | Fixed |
| --- | --- | --- | --- |
| 7101, 2edb7d3 | Night 1, s | 19.75, 13.87, 12.51 | 19.14, 13.31, 13.90 |
| | Night 5, s | 7.95, 5.81, 5.25 | 7.94, 6.43, 6.73 |
| | The nodes' CPU in night 5, s | 110, 87, 83 | 123, 108, 113 |
| 7103, bfd59ea | Night 1, s | 17.32, 12.08, 12.59 | 13.37, 13.10, 13.05 |
| | Night 5, s | 7.27, 5.16, 5.30 | 6.48, 6.63, 6.28 |
| | The nodes' CPU in night 5, s | 110, 82, 83 | 105, 111, 107 |
| 7104, 22f304f | Night 1, s | 19.03, 13.67, 11.14 | 16.93, 13.61, 13.03 |
| | Night 5, s | 7.99, 5.75, 5.21 | 7.80, 6.60, 6.55 |
| | The nodes' CPU in night 5, s | 110, 88, 82 | 124, 111, 112 |
| 9201, 5dfdb0c | Night 1, s | 22.22, 13.72, 13.69 | 16.14, 16.19, 15.19 |
| | Night 5, s | 7.71, 5.87, 6.31 | 8.49, 7.85, 7.77 |
| | The nodes' CPU in night 5, s | 113, 90, 94 | 132, 127, 125 |

In the first pairs of seeds 7101 and 7104, and the first run of 7103, the processors waited for their host. Without those, night 5 takes 1.2 times as long, and the nodes 1.3 times the CPU.
With seed 9201 they waited in four of the six runs. By the medians, night 5 then takes 1.24 times as long and 1.35 times the CPU; by the two runs that did not wait, 1.3 and 1.4 times.
The nodes hold about 0.8 GiB more in all, and 7% more bytes cross between the sites. The first run of 2edb7d3 had 53 retries in its first night, which were not traced. With seed 7104, 0.4.0 had 111 and 15 in two first nights, and with 9201 the fixed code had 13 in one. No other run had any.

The cost was not split among the fixes. The likely parts are [asking every holding cell before a commit](bugs/S3-saved-at-one-site.md), [one more crossing](bugs/L12-uncommitted-backup-listed.md) and [the index's standby](bugs/S16-chunks-stored-twice.md).

## `lockvault bench night --real`

| Seed 7102 | 0.4.0 | 2edb7d3 |
| --- | --- | --- |
| Night 1, s | 52.8, 27.0, 36.8 | 38.6, 38.9, 17.5 |
| Nights 2 to 30, the median, s | 2.09, 1.68, 1.49 | 1.82, 1.76, 1.62 |
| 640 restores, s | 53.0, 43.2, 39.0 | 46.2, 41.1, 39.5 |

| Seed 9202 | 0.4.0 | 7f86cf2 |
| --- | --- | --- |
| Night 1, s | 27.7, 30.5, 20.1 | 37.0, 25.3, 36.6 |
| Nights 2 to 30, the median, s | 1.92, 1.66, 1.56 | 1.84, 1.76, 1.67 |
| The slowest of those, s | 3.78, 3.81, 3.89 | 4.26, 3.98, 3.56 |
| 640 restores, s | 48.5, 43.1, 47.5 | 45.1, 42.3, 42.5 |

The later nights differ by less than the spread between runs. The first is decided by the disk, and with seed 9202 its median was a third longer. In that series the processors waited for their host in every run, and more for 0.4.0.
