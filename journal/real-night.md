# A night of large machines

`bench night --real` backs up 64 file servers, disk images and dumps, 16 GiB in all, for 30 nights. Its files are generated as they are
read, by copying pages from 64 MiB of text, so the benchmark needs no source on disk. Unless they say otherwise, figures are from
one idle 32-core AMD EPYC machine with 16 nodes on one virtual disk, and "before" is 2c308be.

## The first night did not finish

With all 64 at once, 2c308be failed after 80 s as overloaded, having written 52 GB for 26. Each gateway took 192 MiB of puts, which is more
than the disks' queues hold in all. A pack that one disk refused had been written to eleven others, and was then sent again.

Large puts now wait at the gateway before any work is done on them. The earlier code is timed with `--first-at-once 8`.

## Packs that follow the new bytes

One buffer used to carry 3 MiB of source from the read to the put, however little of it was new. Now a batch gives its buffer up as
soon as its new chunks are copied out. They are gathered once to fill a query, and those that the cluster lacks again to fill a put.
One gathering would have been simpler, but a query's hits would then shrink the pack.

The tree is written in order and needs refs, so it can wait for a put that only more reading will fill. We considered having it ask for a flush
when it is stuck, but a tree that is merely the slowest stage looks the same. The walk instead flushes each time that it has added half of
what may wait, which is about 10 GiB of a large file. We had not expected to need a clock, but a stream that pauses kept 7 MiB
unsent for as long as it paused, and two tests of interruptions said so.

A long file's entry needs the refs of its lists of extents. Entries now wait behind it, up to 8 MiB of them, and share one flush.

| On a shared machine, one run each | Before | After |
| --- | --- | --- |
| A 20 GiB stream with 3 MiB new: packs; client's peak | 6,765; 252 MiB | 4; 259 MiB |
| The same at 200 GiB | 67,884; 501 MiB (measured earlier) | 21; 261 MiB |
| A million 1 KiB chunks: client's CPU; peak | 4.0 s; 224 MiB | 4.9 s; 214 MiB |
| Ten million | 92 s; 931 MiB | 29 s; 253 MiB |
| 10 changed long files over an 80 ms link, against short ones | 2.6 times as long | 1.0 |
| 100 | 13.0 | 1.0 |
| Mean pack of 8 files of 96 MiB, 13% of chunks changed | 511 KiB | 2,373 KiB |
| With 2% | 309 KiB | 782 KiB |

The last row missed 2 MiB. Each of those backups made one pack of 2.3 MiB, and then two of a few KiB: one for its lists of extents and one for
its root, each of which needs the refs of the one before. The real night made 230 packs of 1.7 MiB for the same reason, where it had made 1,100 of 370 KiB.
Merging then left 5,718 packs of 3.2 MiB after 30 nights, for 38,863 of 490 KiB, and wrote 2.6 GiB to do so.

### The tree in the last pack

For the tree to share the data's pack, somebody must write it before that pack is stored.

| Option | Verdict |
| --- | --- |
| The gateway holds a pack open, and answers puts early | Not built. A gateway would keep something that matters, and its death would void refs that are in the tree already. |
| The client is given a pack's name, and lays the pack out | Not built. A repeat, or a faulty client, could store other bytes under a name that others' backups use (R1). |
| The Commit brings the last chunks and drafts of the nodes | Not built. It saves one more trip over the link, but the one call whose outcome can be unknown would carry megabytes and settle races. |
| The last Put brings the drafts (70a65f8) | Kept. It can be repeated like any put, and the commit's checks are untouched. |

The chunks that fill no put when the walk ends get draft refs, as a small backup's do. Nodes that point to them are drafts too, and the gateway completes them,
children first. It returns only refs: the client completes the drafts in the same way, for their keys and for its cache. Nodes with no draft ref are still asked about, so two
machines with the same image still share its lists.

We looked for a bound on the drafts that could be checked beforehand, and found none, since up to 10 GiB of a file may be waiting for the held chunks. So there is one way out,
for drafts past 1 MiB and for a chunk that loses its race alike: the client completes the nodes with the real refs and sends them as before.
A source that fits in one batch is left as it was, because its few chunks share packs with other sources'.

| | Before | After |
| --- | --- | --- |
| Mean pack of 8 files of 96 MiB, 13% of chunks changed | 2,475 KiB | 3,663 KiB |
| With 2% | 809 KiB | 2,492 KiB |
| A night at a fifth of full size, 85 MiB: packs | 128 to 141 | 67 to 69 |
| At full size, 410 MiB: packs, and their mean | 230 of 1.7 MiB | 135 of 3.0 MiB |
| Rewritten in 30 nights | 2.6 GiB | 224 and 196 MiB |

The last row is from 5cf941e, which also has other changes to merging. 2c308be, which merges nothing, shows 195 MiB there, so that much is the shards' own overhead.
At a fifth of full size a backup has only 1.3 MiB to send, so its one pack is under 2 MiB. We expected two trips fewer to shorten the window. They did not: it stayed at 0.62 s
on 16 cores, where the processors are the limit.

## Hashing without scanning

After a chunk that the parent has, the next is hashed at the length of the parent's next (RapidCDC). If the key matches, the bytes are the same,
and so a scan would have found no earlier end. The last 64 bytes show whether it would have ended there, since the old chunk may have been cut by the end of
its file. So the cuts are exactly a plain scan's. Scanning fell from 7.0 to 0.7 processor seconds a night.

The whole command, held to one core, on a cached file of which 2% of the chunks have changed. GiB a second, as the median and range of five:

| | 200 MiB | 2,000 MiB |
| --- | --- | --- |
| Before | 0.67 (0.34 to 0.71) | 0.90 (0.80 to 0.91) |
| After | 0.66 (0.60 to 0.76) | 1.08 (0.96 to 1.12) |

So the aim of 1 GiB/s is met for a large file. A small one pays about 0.13 s for starting and committing. SHA-256 is 63% of the profile, and the kernel's copy 8%.
A file on tmpfs, read by 16 threads, gave only 0.69 GiB for each processor second, where one on ext4 gave 0.98. We did not find out why.

## The window: missed

The aim was a third. Two runs of 30 nights each, in turn, with "after" at 5cf941e. Other tenants of the host took up to 15% of the processors in the first run of 2c308be.

| | Before | After |
| --- | --- | --- |
| Night 30, s | 2.62, 2.92 | 1.80, 1.67 |
| The median night, s | 2.88, 2.13 | 1.67, 1.49 |
| The fastest night, s | 2.19, 1.90 | 1.39, 1.31 |
| The slowest but the first, s | 5.41, 3.90 | 4.16, 3.49 |
| A usual night's CPU, nodes + clients, s | 25 + 28 | 15 + 21 |
| The first night, s | 24.2, 34.8, eight at once | 25.9, 15.7, all at once; 39.2, eight at once |

### The slow nights are the disk's

A fifth to over a third of the nights take about twice as long as the rest, in stretches, at equal CPU. We suspected merging, the discards that follow it, and the file system's journal.
It was none of them. This file system has no journal, and the device's counters, sampled through each window, showed next to no discards:

| | Usual nights | Slow nights |
| --- | --- | --- |
| Written, GiB | 1.2 | 1.2 |
| The device is busy | 60 to 83% | 86 to 94% |
| One write takes, ms | 1 to 3 | 5 to 33 |
| The processors are idle | 17 to 31% | 49 to 70% |

Then the same bytes were written with no Lockvault running: 16 threads with a file each, and an `fdatasync` after every 2 MiB. First came 25 GiB, which took 20 s, and then 29 rounds of 1.25 GiB,
a second apart. Most took 0.45 to 0.59 s, but five in a row took 3.1 to 3.7 s, and the last 3.0. So this virtual disk takes 2.7 GB/s for a while and then 0.4 GB/s,
probably while its host writes back. The first night writes 25 GiB, and its time is how many such stretches it meets. It is not slower than 2c308be's, as one run had suggested.

### The floor

A third is 0.7 s, or 22 processor seconds with no core ever idle. The clients' SHA-256 alone takes 10.4, and copying the source 5.2. With
sealing (3), the gateways' check (2) and storing three times the new bytes, the floor is about 27, or 0.85 s. The disk alone needs 0.47 s for a night's shards, and over 3 s in a slow stretch.

A second design skips SHA-256 for bytes that the client has seen: it keeps a GMAC of each chunk, which is several times as fast. A trial
with those in a table in memory is a bound on it. At 0.3 of full size, on a shared machine, the clients' CPU fell from 6.0 to 3.6 s and the window from
0.77 to 0.57 s. That would make about 1.1 s at full size, which still misses. It was not kept: a backup would trust a file in the client's cache to say
that data is unchanged, and at 1 GiB/s a core a real machine already waits for its disk.

## Small backups beside large ones: missed

The aim was 0.5 s for the slowest small backup beside 48 large first ones, with all on 8 cores. Alone, one takes 0.1 s. These had 48 MiB each, on 8 cores of a
machine that did other work too, so single runs differ by half. "Under way" is what each node works on at once.

| | Median, s | Slowest, s |
| --- | --- | --- |
| Before | 1.10 | 2.39 |
| 32 MiB under way; clients start at 24 MiB and send less while puts are slow | 0.62, 0.99 | 1.72, 1.98 |
| 8 MiB (kept, as 4 MiB for each of a node's threads) | 0.74, 0.90 | 2.83, 2.24 |
| 4 MiB, and clients that read two batches at a time | 0.44, 0.58 | 1.25, 1.36 |
| The large clients on other cores: 32 MiB | 0.44 | 4.83 |
| ... 8 MiB | 0.47 | 0.99 |
| ... 4 MiB | 0.37 | 1.02 |
| 8 MiB, and the large clients under `nice -n 19` | 0.27 | 0.85 |

The node's limit decides it when clients have machines of their own, as real ones do. On shared cores their threads stand in the kernel's queue in front of
every step of a small backup, and nothing that we tried brought the slowest under 0.85 s. One put at a time was not kept: over a link of 80 ms it would hold
a node to about 40 MB/s.

### A window of puts

On eight quiet cores the slowest took 1.1 to 2.6 s, and 0.9 to 1.9 s with the large clients on other cores. A cluster in memory was no faster, so it is not the disk. We had blamed
the kernel's queue, but beside 48 processes that only hash, the slowest small backup takes 0.26 s, and beside 384, 0.40 s. That is the floor on shared cores. The rest
comes when the large clients' first puts all arrive: the nodes' queue holds back the work on a put, but not the receiving of it. So three designs held the puts back at the client. Each figure is one run's slowest, in seconds. The first design's cluster was in memory.

| | Large clients on the same cores | Those under `nice -n 10` | On other cores | A lone first backup of 995 MiB |
| --- | --- | --- | --- | --- |
| As it is (the runs next to the third row's) | 1.82, 1.09 | 0.65, 0.68 | 1.27, 1.20 | 1.53 to 1.85 |
| One put at first, and one more for each that is answered in 200 ms (855c84c) | 1.83 | | 0.53 | |
| ... and one put at a time on each node, checked by one thread | 1.15 | | 0.49 | |
| ... and one batch read at a time | 1.04 | | 0.43 | |
| One at first, then at least two, by the old 500 ms (e248961) | 1.93, 0.94 | 0.71, 0.42 | 1.00, 0.97 | 1.52 to 1.62 |
| The node says that a put had to wait, and the client then sends fewer (4e22cdf) | 1.79, 0.89 | 0.60, 0.48 | 1.03, 0.75 | 1.76 to 1.86, against 1.66 to 1.72 |

Only the first design reached half a second, and only with the clients elsewhere. It would hold any backup whose puts take over 200 ms to one at a time, and so to 20 MB/s at most. The other two gain little more than the runs
differ by, and the last costs a lone backup 6%. None is kept. The packaged unit already runs backups under `Nice=10`.

## Restores on fast disks

Restores had become 10 to 30% slower than 2c308be's where the disks are fast. Medians of seven, in seconds, with the clients taking turns against one cluster and restoring into memory:

| | A fresh image of 512 MiB | After 30 nights | 15,036 small files |
| --- | --- | --- | --- |
| 2c308be's client | 0.65 | 0.63 | 0.31 |
| The later one | 0.68 | 0.70 | 0.36 |
| ... fetching nothing early | 0.64 | 0.66 | 0.38 |
| ... and listing nothing ahead | 0.64 | 0.64 | 0.34 |
| Another sitting: 2c308be's | 0.46 | 0.45 | 0.183 |
| The later one | 0.53 | 0.52 | 0.213 |
| ... with no lock on its open folders (74d7ca3) | 0.48 | 0.49 | 0.208 |

The last change does nothing for an image, so that row also shows the noise: about 0.04 s. The aged image pays for [planning by pack](restore-by-pack.md): chunks that come early are copied into
fresh memory, and the first step waits for about 30 packs before anything is written. That plan is worth 45% on disks that seek, so it stays. Small files had 3.4 times the futex calls, and the profile showed the one
mutex of the pool of open folders, taken twice for each file. Removing it saved 0.12 of 1.44 processor seconds, and no clear time. Listing ahead accounts for about 0.02 s, which is about what is left.

## On disks that seek

Sixteen two-core machines at f1424ae, each disk capped at 200 requests and 200 MiB a second, one run. A night of 32 images of 256 MiB took 2.3 to 2.5 s, and did not grow over 30 nights.
The small night, from one eight-core client and with 64 KiB chunks, took 24.2 and 23.4 s for nights 3 and 4, and 34.5 s for night 5. Its checks passed. Neither has been run there since.

## Beside restic and Borg

Seconds at 634d8e3, on 16 quiet cores whose disk other work shared. Each peer writes two repositories at once, and each figure is one run. Three more runs were cut off, with the disk swamped by that other work.
Kopia could not be built. [Earlier](figures-0.3.0.md) it was the fastest peer in several phases, and reclaimed a 2 GiB image in 0.70 s, so the ratios below would be lower with it.

| Work | Phase | Lockvault | restic | Borg | Against the faster |
| --- | --- | --- | --- | --- | --- |
| 15,036 real files, 222 MiB | First backup | 0.82 | 1.88 | 5.04 | 2.3 |
| | Unchanged | 0.08 | 1.31 | 1.36 | 16 |
| | 3% changed | 0.24 | 1.41 | 1.79 | 6.0 |
| | Restore | 0.56 | 3.02 | 4.37 | 5.4 |
| | Erase and reclaim | 0.24 | 6.42 | 1.25 | 5.2 |
| One file of 1 GiB | First backup | 1.54 | 2.93 | 4.75 | **1.9** |
| | Unchanged | 0.03 | 0.73 | 2.30 | 22 |
| | 3% changed | 0.38 | 2.82 | 5.44 | 7.4 |
| | Restore | 0.70 | 2.36 | 4.12 | 3.3 |
| | Erase and reclaim | 0.46 | 5.52 | 2.26 | 4.9 |
| 128 small sources | First backup | 0.43 | 15.52 | not run | 36 |
| | Changed | 0.43 | 14.28 | | 33 |
| | Restore | 0.41 | 9.55 | | 23 |

The image's first backup falls just short of twice. Its 1.5 GiB of shards take the disk 0.7 to 1.5 s at the rates that plain writes got here, and the designs that were tried for it are [the pipeline's](backup-pipeline.md#what-limits-a-large-backup).
