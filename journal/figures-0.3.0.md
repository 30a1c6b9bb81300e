# The figures of release 0.3.0

These stood in that release's manual, with their aims and misses. Some were taken on earlier releases. [Today's figures](../docs/figures.md) replace them.

All are from 16 nodes and the clients on one 32-core AMD EPYC virtual machine with 128 GB and one ext4 disk, with
default settings, real syncs and both sites.

## The nightly window

`lockvault bench night`: 52,000 machines, 2,048 at once, 1 KiB chunks, 20 ms between the sites. Six runs (seeds 61
to 63 and 71 to 73) on an EPYC of family 25 that ran nothing else; the median, and the range in brackets. Each run ends by comparing both listings
and 120,640 restores with what was acknowledged.

| Night | Window, s | p99, s | Aim |
| --- | --- | --- | --- |
| 1: everything is new | 14.5 (12.3 to 16.1) | 1.41 (1.02 to 1.76) | 15 s: met in four runs |
| 2 | 6.0 (5.1 to 7.0) | 0.42 (0.37 to 0.66) | |
| 3: patch day | 6.6 (5.7 to 7.7) | 0.53 (0.45 to 0.71) | 8 s: met |
| 4 | 6.2 (5.5 to 7.1) | 0.50 (0.48 to 0.65) | |
| **5: with 5,200 erasures and cleanup** | **7.5** (6.6 to 9.4) | 0.62 (0.45 to 1.46) | 5 s and 0.5 s: missed |

- Night 5 costs the nodes 115 to 151 CPU-seconds and the load generator 54 to 65, so the 32 cores are the limit.
- Machines differ. On an EPYC of family 26, night 5 took 5.4 s (5.2 to 5.5) with a p99 of 0.38 to 0.44 s, on seeds 81 to 83.
- Chunks are reclaimed inside the window; rewriting the files that held them mostly waits for its end.
- After cleanup, none of the 4.4 million chunks is a duplicate.

Each variant ran straight after a plain run with the same seed:

| Variant | Night 5, s | Plain, s | Note |
| --- | --- | --- | --- |
| `--no-cleanup` | 6.0, 6.4, 5.6 | 9.4, 7.7, 6.6 | Cleanup costs 56%, 20% and 16%, against an aim of 20%. |
| `--kill-leader` | 8.4, 8.9, 7.6 | 7.2, 7.1, 9.2 | No backup failed, and the slowest took 1.6 to 2.1 s. 244 to 330 duplicates stayed. |
| A [quota](../docs/quotas.md) of 1 GiB on every source | 7.5, 6.8, 7.0 | 7.2, 7.1, 9.2 | Nights 2 to 5 together took 1.06, 1.01 and 0.96 times as long, against an aim of 1.05. |

A source that nears its quota is measured at each commit, and [costs more](quotas.md#cost).

## Ten times the load

Four generators at once, each `lockvault bench night --seed N --scale 0.1 --at-once 5120 --nights 2 --every 10s --no-cleanup`,
against one 16-node cluster in memory (tmpfs). All shared twelve cores with other work. Another process restored 2 MB every few seconds.

| Three runs in a row | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Failed backups, of 41,600 | 0 | 0 | 0 |
| Slowest backup of night 1 and of night 2, s | 22.5 and 7.7 | 18.6 and 9.4 | 15.7 and 8.0 |
| Restores meanwhile, all right | 24 | 21 | 22 |
| Their median and slowest, s | 0.27 and 0.82 | 0.44 and 1.46 | 0.19 and 0.88 |
| The largest node, sampled every 5 s, MiB | 696 | 658 | 672 |

On four cores, one run's first night took 149 s, and no backup failed. [The journal](floods.md) says what used to fail.

## Against other tools

![Lockvault's speed as a multiple of the fastest peer's](peers-0.3.0.svg)

Seconds, with each tool in turn on the same data, through its command line. restic 0.18.1, Borg 1.2.4 and Kopia (its source of
2026-08-21) each write two local repositories at once, with no network, parity or quorum. Every tool encrypts and compresses,
a backup's time includes a `sync`, and every restore is compared with its source. The small sources' figures are the median of three
runs, and the others are from one. The last column is the fastest of the three when it writes only one repository.

| Work | Phase | Lockvault | restic | Borg | Kopia | Best with one copy |
| --- | --- | --- | --- | --- | --- | --- |
| 59,377 real files, 994 MiB | First backup | 1.51 | 3.67 | 17.07 | 5.14* | 3.08 |
| | Unchanged | 0.17 | 3.10 | 3.18 | 1.09* | 0.83 |
| | 3% of files changed | 0.36 | 3.08 | 3.76 | 1.47* | 1.34 |
| | Restore | 1.26 | 9.72 | 10.14 | 14.76* | 9.18 |
| | Erase and reclaim | 1.01 | 19.51 | 2.56 | 3.63* | 2.40 |
| One 2 GiB file | First backup | 2.02 | 5.74 | 9.40 | 13.48 | 5.40 |
| | Unchanged | 0.03 | 0.81 | 4.79 | 0.30 | 0.24 |
| | 3% of pages changed | 0.73 | 5.35 | 7.90 | 12.58 | 5.42 |
| | Restore | 1.00 | 4.16 | 8.75 | 7.88 | 4.49 |
| | Erase and reclaim | 1.72 | 9.89 | 3.74 | 0.70 | 0.80 |
| 128 small sources, 64 processes at once | First backup | 0.33 | | | 2.59 | 1.56 |
| | One file each changed | 0.28 | | | 2.70 | 1.72 |
| | Restore | 0.53 | | | 1.31 | 1.44 |

\* Other work started during this run, so some of these are too high.

The aims were 2 times the fastest peer in every phase, 4 times for the large file's backups and restore, and 5 times for the small sources.
The large file's first backup and reclaiming, and the small sources' restore, miss them.

On a second machine, against restic alone, the large file's first backup took 2.68 s against 6.18, and its restore 0.96 s against 3.16:
**3.3 times, which misses too**. Three more runs of Lockvault there took 2.19 to 2.92 s and 1.16 to 1.20 s. The small sources took 0.40, 0.33 and 0.37 s,
against 9.86, 11.24 and 8.16. Borg, which serves one client at a time, was not timed on them.

Lockvault's disks hold three times one copy: two sites, each with parity. A third of what they held, against one of
restic's repositories, in MiB:

| | Lockvault | restic |
| --- | --- | --- |
| The files | 334 | 321 |
| The large file | 1,042 | 981 |
| Growth when its pages change | 84 | 591 |

## Other commands

These were taken while the machine did other work, so they are rough.

| Work | Time |
| --- | --- |
| `lockvault backup` of a small folder, 20 ms between the sites | 102 ms, the median |
| `lockvault restore --path` of one file among a million | 31 to 144 ms |
| `lockvault restore` of 300,000 files in the top folder | 19 s |

| Command | 2,000 backups, 30,000 files | 20,000 backups, 300,000 files |
| --- | --- | --- |
| `list` | 30 ms | 170 ms |
| `ls` of all the files, empty cache | 120 ms | 680 ms |
| `ls` of one folder | 25 ms | 44 ms |
| `find` in the two backups of those files | 80 ms | 330 ms |
| `find` in every backup | | 8.5 s |
| `diff` | 130 ms | 370 ms |
| `check` | 0.45 s | 3.0 s |
| `check --read-data` | 1.4 s | 12 s |
| `lock`, `erase` | 28 ms, 38 ms | 37 ms, 39 ms |
| `gc --wait` after that erasure | 73 ms | 300 ms |
| `dev up` with that data (0.2 to 0.3 s with none) | 0.28 s | 1.4 s |

## The restore storm

`lockvault bench storm --seed 5`, with and without `--size 10GB`, which takes about 35 GB of disk. It backs up 200
servers for 30 nights, with thinning and cleanup. After the first night and after the last, it kills one site and the
other's leader, and restores all 200 into memory at once, ten of them with `--critical`. Each round starts with the
clients' and the nodes' caches empty, and the nodes' files out of the page cache.

Each figure is the median of three rounds in one run, on a machine that ran nothing else. No restore asked the
index, and every byte matched.

| 10 GB | Seconds | GB/s | Pack reads a MiB | Bytes read a byte |
| --- | --- | --- | --- | --- |
| After one night | 3.33 (3.16 to 3.97) | 3.30 | 1.8 | 0.53 |
| After 30 nights | 5.59 (5.58 to 5.64) | 1.96 | 4.8 | 0.79 |

The aged storm misses both its aims, 2 GB/s and 1.5 times the fresh one's time: it takes 1.68 times as long.
The one disk that all nodes share is the limit. These rounds ran before nodes asked for shards of up to 512 KiB whole;
[trials of that](restore-storm.md#the-disk-is-the-limit) took 4.9 to 5.3 s.

At 10 GB the ten critical restores ended after 0.35 s fresh and 0.82 s aged, against 0.30 and 0.54 s alone (release 0.2.0).
Without `--size`, the aged storm restores 25 MiB in 0.18 s. The critical ones end after 59 ms, against 34 ms alone,
and after 7 of the 190 others (medians of 15 rounds).

## Cleanup

Measured on one 32-core AMD EPYC machine that was doing other work too.

`lockvault bench cycle` runs the real mark, exchange and sweep code over generated pack directories and refsets. No
chunk bytes lie behind them, the 50 cells are in one process, and their logs are in memory, so the times hold no
Raft, disk or network. It checks that exactly the unreachable slots are reclaimed.

| 2,000 million slots, 3.9 million packs, 258,000 backups | Time | (Backup, pack) pairs read | Log entries |
| --- | --- | --- | --- |
| First cycle of new leaders | 3.7 s | 24.5 million | 1,704 |
| The next cycle | 0.66 s | 0 | 102 |

A cycle's time follows the pairs, so small backups cost far more for each slot. `--small` generates those. The real store below is
`bench night --scale 0.2 --nights 15` on 16 nodes, restarted before each cycle; a leader logs its cycle's time and pairs. Each row is three runs in one cell.

| 1.9 million slots, 13,600 packs, 155,000 backups, 1.7 million pairs | First cycle of a new leader | For each slot | The next cycle |
| --- | --- | --- | --- |
| Real | 0.18 to 0.35 s | 96 to 182 ns | 9 to 16 ms |
| Generated | 0.14 to 0.16 s | 74 to 83 ns | 10 to 12 ms |

Fifty million such slots in 50 generated cells take 1.5 s on one idle 32-core machine. By arithmetic, two billion would take 60 s there, or 4 to 7 s with a machine for each cell's leader.

`lockvault bench sweep` opens 50,000 uploads on a real cluster (16 nodes, 1 KiB chunks, a 20 ms link), erases the
only backups of the chunks that they are about to use, and lets them all go at once when a running cleanup has
condemned those chunks. A quiet round does the same with live chunks. Every backup is restored from both sites.
The load average was over 100 throughout, so the latencies are only a rough guide.

| Round | Rescued at each site | Misses | Bytes sent again | Failed | Damaged | Median latency | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Quiet | 0 | 0 | 0 | 0 | 0 | 1.9 s | 10.8 s |
| Racing | 118,038 | 0 | 0 | 0 | 0 | 2.9 s | 11.1 s |

## Rebuilding

One cell of eight at each site, all on one shared 32-core machine with one disk, 20 ms apart. Times run from
`dev start` until `status` is healthy; each is one run.

| Lost | Stored | Time | Rate |
| --- | --- | --- | --- |
| One node's disk | 1 GiB | 2.4 s | 80 MiB of shards a second, on a machine loaded far past its cores |
| Every disk of a site | 1 GiB in 344 packs | 1.8 s | 830 MiB a second while copying packs |
| Every disk of a site | 12,740 backups in 5,257 small packs | 4.9 s | Catalog in 0.6 s, then 5,000 keys and 4,000 packs a second |
| Nothing: a site restarts and compares | The same | 1.2 s | |
