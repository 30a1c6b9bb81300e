# Figures from before 0.8.0

These stood in [the manual](../docs/figures.md) until it kept only the figures of 0.8.0, and most have not been repeated. It also describes the three kinds of hardware.
The nightly window, a thousand nodes, a starved node and the sweep of 501 million chunks are of early builds of 0.8.0.
A hundred nights, the CPU for one large backup, S3, an upgrade and mounts are of 0.6.0. The fixes in 0.7.0 made full backups of NBD exports and block devices [slower](cost-of-0.7.0.md).
A month of large machines is of 0.5.0. The others are of 0.4.0 unless they name a build. Clusters have 16 nodes, default settings, real syncs and both sites unless a section says otherwise.

## The nightly window

`lockvault bench night --nights 2` on the idle machine: 52,000 small machines, 2,048 at once, each with its own credential and connection, and 20 ms between the sites.
These are two runs of 4d83d00d, in turn with two of 0.7.0. All left out the final listings and restores. Night 2 has 5,200 erasures and cleanup.

| | Night 2: window, s | Its p99, s | Its nodes' CPU a backup, ms | The same on night 1, all new |
| --- | --- | --- | --- | --- |
| 0.8.0 | 8.2, 8.4 | 0.75, 0.76 | 2.2, 2.3 | 3.7, 3.6 |
| 0.7.0 | 10.0, 9.0 | 0.78, 0.58 | 3.3, 3.1 | 4.9, 3.7 |

Hosts differ, so compare only runs that were made in turn. On another host, 0.7.0's window was 8.9 s (8.5 to 10.0 in three runs), and its nodes used about 8 GiB of memory in all.
With `--scale 0.4 --at-once 1024 --pause-entry`, the slowest backup took 1.00 s (0.93 to 1.10), and none failed. Those runs were of 7580aa0d, before 0.6.0, and left out the restores.

**Where processors are short, cleanup slows backups for a few seconds.** On three cores, with `--scale 0.7 --at-once 256`, night 2 had a p99 of 1.3 and 1.9 s in two runs, against 0.9 s in one of 0.5.0.
An earlier build took 14.6 s, with a p99 of 3.9 s, on 32 cores that often waited for their host. [Three likely causes](night-short-of-cpu.md) have been mended, but no host as noisy has been tried since.

## A hundred nights

`lockvault bench night --scale 0.03 --nights 101` on the idle machine, which is 1,560 machines. Three runs of 62ce678e. Both sites' listings and 15,600 restores matched in each.

| Nights | Nodes' CPU a backup, ms |
| --- | --- |
| 2 to 12 | 1.62 (1.60 to 1.89) |
| 90 to 100 | 1.82 (1.76 to 1.95) |
| 101, with erasures and cleanup | 3.53 (3.08 to 4.04) |

Within a run, the late nights cost 3%, 10% and 12% more than the early ones.

## A thousand nodes

`lockvault bench night --nodes 1000 --nights 2` plays the same machines with all the nodes on the idle machine.
Each row is one run, with the builds and the method of [the nightly window](#the-nightly-window).

| | Night 2: window, s | Its p99, s | Its nodes' CPU a backup, ms | The same on night 1, all new |
| --- | --- | --- | --- | --- |
| 0.8.0 | 11.1 | 0.91 | 3.7 | 5.8 |
| 0.7.0 | 14.0 | 0.99 | 5.1 | 5.2 |
| 0.8.0 with `--aged` | 13.8 | 1.34 | 4.1 | |

**The first two rows are a young store's.** After two nights its chunks lie in few of the 50 cells. With `--aged` they lie in every cell, as after 25 nights or more.
0.7.0 has no `--aged` to compare with. In every run the cells compacted their disks after the window, and the nodes used up to 33 GiB of memory in all. [The journal](cost-of-a-group.md#the-figures) has more runs.

## A month of large machines

`lockvault bench night --real`: 64 file servers, disk images and dumps, 16 GiB in all, of which 1 to 3% changes each night. Three runs of 30 nights on the idle machine.

| What | Result |
| --- | --- |
| The first night, with all 64 at once | 37, 25 and 37 s, which the disk decides |
| A later night, the median | 1.8, 1.8 and 1.7 s. Some take 3 to 4 s, in stretches |
| Packs made in a night | 139 in the last, of 3.1 MiB on average |
| Written by cleanup in the month | 182, 165 and 155 MiB |

0.6.0 has run only with `--scale 0.1`. In one run of b3708e77 on the idle machine, a later night took 0.45 s on average, against 0.41 s with 0.5.0, and 3.7 s of the nodes' CPU against 4.0.
In two runs whose machine waited long for its host, it took 0.59 and 0.88 s.

## One large backup

On a new cluster from `lockvault dev up` on the idle machine, after a backup of 256 MiB to warm it, `lockvault backup` stores a file of 1 GB.
A second source then backs up the same file. The first backs it up again with 2% overwritten in pieces of 32 KiB, and restores it. The restored bytes matched.
The text is like a database dump, and shrinks to two fifths. CPU is the kernel's count for all nodes at both sites, until half a second after the command.
Each figure is the median of three runs, with the range in brackets. The CPU for random bytes that are new, already stored or restored is of 1705f19f.
The other figures are of earlier builds of 0.6.0: 718620e0 for random bytes, and ae22c02d for text.

| For each GB | Nodes' CPU, s | Client's CPU, s | Wall time, s |
| --- | --- | --- | --- |
| Random, new | 16.5 (15.8 to 17.4) | 3.8 (3.7 to 4.2) | 1.9 |
| Random, already stored | 1.0 (0.8 to 1.0) | 1.6 (1.5 to 1.6) | 0.4 |
| Random, 2% changed | 1.7 (1.7 to 1.9) | 1.2 (1.2 to 1.2) | 0.4 |
| Random, restored | 2.2 (2.0 to 2.2) | 2.7 | 0.7 |
| Text, new | 9.1 (8.9 to 9.7) | 12.7 (12.3 to 13.1) | 1.2 |
| Text, already stored | 1.0 (1.0 to 1.3) | 1.6 (1.4 to 1.6) | 0.3 |
| Text, 2% changed | 1.1 (1.1 to 1.2) | 1.9 (1.8 to 1.9) | 0.4 |
| Text, restored | 2.1 (1.8 to 2.1) | 3.6 (3.3 to 3.6) | 0.7 |

Two runs of b3708e77, whose machine waited long for its host, cost the nodes 16.8 and 18.2 s for a new random GB, 1.3 and 1.6 s for a stored one, and 2.0 and 2.4 s for a restored one.

On 128 nodes, a new random GB costs the nodes 24.4 s (22.8 to 25.7), and the busiest of the eight cells moves 13% of the bytes.
A second source with the same file reads 0.016 to 0.021 entries of the index for each chunk.

These are seconds by the clock on the idle machine, each on a new cluster. The backups are three runs of `journal/trials/first_backup.sh` with 809f0d4b's code, and the rest are two runs of bbbbfde2.

| | First backup | Unchanged | 3% changed | Restore | Erasing the first, and `gc --wait` |
| --- | --- | --- | --- | --- | --- |
| 58,000 real files of 746 MiB | 1.59 to 1.65 | 0.24, 0.28 | 0.58, 0.62 | 1.32, 1.51 | 0.72, 0.88 |
| One file of 2 GiB that shrinks to half | 2.43 to 2.69 | 0.05, 0.06 | 0.61, 0.63 | 1.04, 1.24 | 1.16, 1.28 |

The only whole [comparison of 0.6.0 with restic](cost-of-a-byte.md#beside-restic) is one small run on three busy cores. With restic writing two repositories, Lockvault was 1.5 to 12.5 times as fast.

These are of 0.4.0, for 1 GB of random bytes on the busy machine with `dev up --wan-rtt 20ms`. Three runs.

| What | Result |
| --- | --- |
| Bytes between the sites | 1.004 GB |
| Disk at each site | 1.504 GB |
| From `dev start` until healthy, with one node's disk emptied | 0.7 to 0.8 s |
| The same with every disk of a site emptied | 1.4 to 1.6 s |

## S3

`go test ./e2e/s3 -run xxx -bench 'SmallObjects|LargeObjects' -benchtime 1x`, with one endpoint and 20 ms between the sites, on the idle machine.
The first three rows are one run of 3687fa0c. The others are the median and range of three runs, with the endpoint of 818512d9. A bucket of a million has no figures yet: add `-objects 1000000`.

| Work | Result |
| --- | --- |
| Puts of 4 KiB into one bucket, 1,024 at once | 5,607 a second |
| Gets of 4 KiB, 64 at once | 1,730 a second |
| A page of 1,000 keys, in a bucket of 50,000 | 25 ms |
| Storing 512 MiB of random bytes with `lockvault backup` | 344 MB/s (312 to 365) |
| The same in one put | 263 MB/s (258 to 269) |
| The same in parts of 8 MiB, ten at once | 195 MB/s (184 to 203) |
| Reading them with `lockvault restore` | 1,712 MB/s (1,667 to 1,732) |
| The same in one get, by a client that reads 8 KiB at a time | 1,169 MB/s (1,103 to 1,313) |

In one run of `-bench NightlyDumps`, ten dumps with 1% changed took at most 3% more space than with `lockvault backup`, in parts of 5 to 100 MiB. Files that were edited in place took up to 14% more.

## Idle agents

In `go test ./e2e/fleet -run xxx -bench IdleFleet -benchtime 1x -timeout 20m`, 52,000 agents made 175 to 196 calls a second. All nodes together used 0.22 to 0.24 cores, against 0.08 with no agents. That is three minutes of one run, on two cores.

## An upgrade under load

`go test ./e2e/upgrade -run xxx -bench Upgrade -benchtime 1x` upgrades 32 nodes host by host, takes them back and upgrades them again, with 256 small backups at once.
Both releases are built from the same source. In one run of 3687fa0c on the idle machine, none of 150,800 backups failed, and the slowest took 0.63 s.

## Small edits

`journal/trials/small_edits.py new=PROGRAM` backs up a database of `pgbench -s 15` after each 500 transactions, and an image of 128 MiB after each 100 writes of 4 KiB, for 150 nights.
This is one run of ac58065f on 16 nodes and three busy cores. The figures in brackets are without [split chunks](../docs/backup.md#databases-and-disks-that-are-edited-in-place).

| | The database, without its WAL | The image |
| --- | --- | --- |
| MB stored in a night, the first five | 4.9 (6.5) | 8.4 (9.0) |
| The same, over all 150 | 1.5 (4.7) | 2.2 (8.9) |
| Index entries added in a night | 1,483 (597) | 338 (112) |
| Restoring the last night, s: the median of three | 1.0 (0.55) | 0.67 (0.45) |

## The restore storm

`lockvault bench storm --size 1GB --seed 5` backs up 200 servers for 30 nights, with thinning and cleanup. After the first night and after the last, it kills one site and
the other's leader, and restores all 200 at once, ten of them with `--critical`. Each figure is the median of three rounds in one run on the busy machine,
whose load doubled between the two rows. No restore asked the index, and every byte matched.

| Backups | Seconds | The critical ones, s | Those alone, s | Nodes' CPU, s | Pack reads a MiB |
| --- | --- | --- | --- | --- | --- |
| After one night | 0.66 | 0.16 | 0.13 | 5.0 | 6.5 |
| After 30 nights | 1.68 | 0.26 | 0.22 | 7.0 | 8.6 |

0.6.0 has run a smaller storm, with `--servers 60 --nights 6 --seed 11`. In one run of b3708e77 on the idle machine, it took 0.50 s after one night and 0.51 s after six, with 3.0 s of the nodes' CPU.
In two runs, 0.5.0 took 0.56 to 0.61 s, and about 4 s of CPU.

## Restores from slow disks

Sixteen separate two-core machines, each disk capped at 200 requests and 200 MiB a second, with one site stopped and the shards out of the page cache.
Two eight-core clients ran 32 of `lockvault restore` at once, each of a 256 MiB disk image. Every byte was compared.

| Backups | MiB/s in all |
| --- | --- |
| After one night | 1,412 (1,388 to 1,575 in three runs) |
| After 30 more nights, each changing 1% | 827 (773 to 836 in five runs) |

A restore with `--critical` took 1.6 s in the midst of the others. On another set of machines, two of them slow, the two rows were 1,154 and about 755.

## Cleanup

These are single runs on the busy machine.

`lockvault bench sweep` opens 50,000 uploads, erases the only backups of the chunks that they are about to use, and lets them all go once cleanup has
condemned those chunks. A quiet round does the same with live chunks. Every backup is then restored from both sites.

| Round | Rescued at each site | Sent again | Failed or damaged | Median, s | p99, s |
| --- | --- | --- | --- | --- | --- |
| Quiet | 0 | 0 | 0 | 2.5 | 2.9 |
| Racing | 118,060 | 0 | 0 | 3.4 | 4.4 |

With `--stored 500000000` it erased a tenth of 501 million chunks, on 1,008 nodes and 126 separate four-core machines. One machine was destroyed during the second cycle. This is [one run](two-billion-chunks.md).

| | |
| --- | --- |
| The two cycles, and `gc --wait` | 12 and 31 s, and 96 s |
| Backups that failed or were damaged, of 116,500 | 0 |
| The p99 of 50 backups a second, before and during cleanup | About 1.3 s, and 3.2 to 9.0 s |
| Restoring the 450 million kept chunks from each site alone | 86 and 125 s |

A [small backup](../docs/architecture.md#a-small-backup) holds nothing until it is saved, so cleanup does not wait for it. Chunks that have gone by then are stored again.

`lockvault bench cycle` runs the real mark and sweep over generated records, with no chunks, log or network behind them. Over two billion slots in 50 cells,
a new leader's first cycle took 6.9 s and the next 3.4 s. With one cell's records on disk, and the page cache counted in its memory:

```sh
CGO_ENABLED=0 GOMEMLIMIT=490MiB go test ./internal/tools/bench/cycle -run xxx -cpu 4 -timeout 0 -bench Beyond -benchtime 1x -slots 14000000000
```

| Packs | Records on disk | Peak memory | First and second cycle, s |
| --- | --- | --- | --- |
| 2.7 million | 533 MiB | 486 MiB | 16 and 9 |
| 27.3 million | 5,384 MiB | 532 MiB | 331 and 214 |

## An index larger than memory

One node's index and directory of packs, under 5 GB in all, with no other part of the node. One run on the busy machine, whose disk gives 32,000 reads a second:

```sh
CGO_ENABLED=0 go test ./internal/stores/index -run xxx -cpu 8 -timeout 0 -bench BeyondMemory -benchtime 1x
```

| Chunks a second | All in memory | With a tenth of that memory |
| --- | --- | --- |
| All new | 403,000 | 399,000 |
| One in eight is stored already | 164,000 | 61,300 |
| All are stored already | 62,400 | 13,900 |
| All new, just after a start | 91,400 | 94,200 |

## Snapshots and images

Of 0.6.0, with the client, `qemu-nbd` and 16 nodes on three cores of the busy machine, and everything in memory. Ranges are of three runs.

| Backup | Read | Time | Reading everything |
| --- | --- | --- | --- |
| `--snapshot` of a tree of 233 MB on btrfs, with one file changed | 3.6 to 5.5 MB | 0.27 to 0.35 s | 0.88 to 0.92 s |
| That tree, live, after an unmount (one run) | 6.0 MB | 0.23 s | |
| `--snapshot` of one small file | | 52 to 56 ms, or 35 to 44 ms without the flag | |
| `--image --dirty-bitmap` of 16 GiB, with 1% dirty in scattered 64 KiB | 937 to 945 MB: a thirtieth, and 2.2 times the dirty bytes | 3.1 to 4.0 s | 18.9 to 20.9 s |

On the idle machine, the backup by bitmap took 2.5 to 2.7 s, and reading everything 14.9 to 15.2 s.
In single runs, an image of 256 MiB that the cluster already had took 0.33 s from a file and 0.22 s from a device, and 0.9 s to restore to a device or an export.
`lockvault bench night --real --on-disk DIR` plays the night of large machines with btrfs snapshots and QEMU's bitmaps.
`journal/trials/reading.py PROGRAM snapshot image mount` measures such backups, and mounts.

## Mounts

Of 0.6.0, on three cores of the busy machine, with the nodes' folders in memory. restic 0.18.1 read a local repository, also in memory.
Each is the range of three runs on a new mount. The [journal](mount.md) says where the time goes.

| Command | `lockvault mount` | `restic mount` |
| --- | --- | --- |
| `tail -c 1048576` of a 2 GiB file | 33 to 46 ms | |
| `tar -cf -` of 31,363 entries and 369 MiB | 9.3 to 11.6 s | 18.8 to 20.2 s |
| `tar -cf -` of the 2 GiB file | 21.1 to 23.9 s | 12.5 to 18.1 s |
| The same with `-b 2048` | 5.4 to 5.6 s | 10.3 s (one run) |
| On the idle machine: `tar -cf -` of 16,703 entries and 233 MiB (one run) | 3.9 s | 15.8 s |
| On the idle machine: `tar -cf -` of a file of 512 MiB (two runs) | 3.5 to 4.2 s | 2.4 to 3.5 s |

## A site that is away for three nights

`lockvault bench night --scale 0.25 --site-away`, each time just after the same command without `--site-away`, on the idle machine. That is 13,000 backups a night.
Six runs of 0.6.0 (c401b5e6, three of them with a lower bound on open files). Both sites' listings and 30,160 restores matched in each. The figures are medians, with the range in brackets.

| | Both sites up | One is away for nights 2 to 4 |
| --- | --- | --- |
| Nights 2 to 4 together, s | 5.0 (4.8 to 5.4) | 8.6 (8.3 to 10.3) |
| Night 5, with cleanup, s | 2.1 (1.9 to 2.2) | 6.5 (5.2 to 7.4) |
| From the site's start until all 39,000 parked backups are committed, s | | 11.1 (10.3 to 13.2) |
| That, over the usual time of the three nights | | 2.2 (2.0 to 2.7) |
| Across the link for nights 2 to 5, MiB | 490 (487 to 492) | 578 (573 to 579) |

The clients sent 513 to 527 MiB for those four nights, against the usual 400, since night 5 cannot build on backups that are still parked.

## A starved node

One of 16 nodes, each with an address of its own, was stopped for 90 ms of every 100 during the third night of `bench night --at-once 2048`, on 32 cores.
The entry node's row is three runs of 42e7afc5 with `--scale 0.4`, and the leader's three of 09d5c699 with `--scale 0.5`. The entry node's runs left out the final listings and restores.
Healthy nights had a p99 of 0.35 to 0.7 s. The journal has [other faults](noisy-hosts.md#every-fault-again), and [0.7.0's figures](slowness-as-routing.md).

| The node is | p99, s | Slowest, s | Backups a second, against the night before |
| --- | --- | --- | --- |
| An entry node | 0.95 to 1.2 | 1.2 to 1.7 | 64 to 72% |
| The leader | 0.7 to 1.0 | 0.8 to 1.2 | 85 to 106% |

## Failures under load

These are of 0.6.0 (6f49f789), with 16 nodes and their clients on two cores of the busy machine. Each is one run, unless it says otherwise.
Where a link is broken or limited, each host has a network namespace, `nft` drops the packets and `tc` sets the rate.

| Failure | Load | Result |
| --- | --- | --- |
| A leader and one cellmate lose each other for 40 s | Ten sources of 20 KiB and two of 2 MiB, each pausing 0.2 s | None of 798 backups failed, and the slowest took 1.1 s |
| Two nodes are killed in a cell that is 77% full | A backup of 20 KiB each second, for a minute | All 43 were saved |
| An emptied site refills at 10 Mbit/s | A backup of 20 KiB each second | 316 MB crossed for 305 copied, in 262 s. In two runs of 49 MB, the slowest backup took 2.2 and 2.6 times the usual 0.07 to 0.08 s |
| A disk of 145 MB is emptied, four times | Eight sources of 16 KiB, each pausing 0.3 s | Healthy after 3.3 to 6.0 s, against 1.9 s with no load |
| One source starts 100 backups of 8 MiB, with the nodes on one core | Another makes backups of 20 KiB | The slowest took 2.7 s, against 0.1 s alone. With the hundred clients on the other core, it took 7.4 and 11.2 s |
| The link between the sites is cut for 45 s | Two trees and two dumps of 100 MiB are being sent | All four were saved |
| A client is 20 ms from one site | Twelve backups of 10 MB | None crossed the link twice |

## Four hundred nights

`journal/trials/many_nights.py PROGRAM FOLDER 400` plays 520 backups a night, and keeps five nights. This is one run of 0.6.0 on two cores of the busy machine.
Each column covers the 25 nights before it. The [limits](../docs/formats/cell.md#limits) of a node's stores bound both figures.

| Night | 25 | 100 | 200 | 300 | 400 |
| --- | --- | --- | --- | --- | --- |
| Memory, MiB: the middle node, and the highest | 111, 228 | 238, 334 | 260, 386 | 272, 400 | 273, 421 |
| Open descriptors: the same | 76, 100 | 106, 138 | 115, 168 | 126, 168 | 132, 172 |

## Single commands

On the busy machine. Most are single runs.

| Command | On | Cost |
| --- | --- | --- |
| `backup`, as 1,000 new processes, 64 at once, on the idle machine | 20 files of 4 KiB each, one changed; six rounds | 1.8 to 2.0 s, and 19 ms of CPU each |
| `restore --overwrite` | An equal tree of 15,036 files | 0.7 s of the client's CPU, and nothing written |
| `enrol` and `recover`, 200 at once with a site down | 1 MB each | 1.3 s |
| `list --json` | 10,200 backups | 0.21 s, or 0.11 s with `--brief` |
| Finding a stream by its name, through the Go client, on three cores | 25,000 streams | 1 to 4 ms |
| `case open` | 1,000 backups, with 1 path and with 30 | 2.7 and 2.2 s of the nodes' CPU |
| `backup` of one changed small file | A tree of 10 million chunks | 0.18 s of the nodes' CPU |
| `backup --stdin-name` | 200 GiB, of which 3 MiB is new | 261 MiB of the client's memory |
| `check` | 2 and 20 nights of large sources | 0.4 and 0.9 s |

## Fault tests

The first two rows are for 0.6.0. The last two are from earlier releases. Each page lists every failed run and what is known of its cause.

| Check | Size | Result |
| --- | --- | --- |
| [The recorded check](../checker/README.md), on 16, 24, 64 and 256 nodes, mostly short of CPU | 773 faults and 194,310 requests in 13 runs | No saved backup was lost, no lock or hold broke, and no wrong or erased byte was served. No run was free of lesser violations, mostly stalls and chunks stored twice, and one did not finish. There is [a verdict for each promise](recorded-check.md#verdicts). |
| [The simulation](../internal/tools/sim/README.md), with every kind of fault | 10,984 seeds, the last 3,098 on the final code | [36 failed](wider-simulation.md#the-release): 14 from bugs that are fixed, 6 from N77a, N77b and N77c, 8 from the rig's mistakes, and 8 are not fully explained. Six of those are stalls of up to 2.4 s. |
| [The history check](../docs/testing.md#the-history-check), on 16 and 32 nodes | 493 faults in 15 runs | One bug, since fixed. [Four runs raised alarms](wider-simulation.md#on-real-processes), the others from the checker's own mistakes. |
| [Power loss](power-loss.md), on loop-mounted ext4 and XFS | 97 cuts, 1,831 backups and 1,527 erasures, and 49 more cuts by a tester | Nothing that was acknowledged was lost. |
