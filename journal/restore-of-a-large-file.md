# Why a large restore seemed to have become slow

## The problem

In the comparison with restic, restoring one file of 2 GiB took 3.9 to 4.4 s, and restic took 3.7. Earlier code had been timed at 1.1 s. The aim was 0.45 of the 3.9 s.

## The wrong guess

Since 0.6.0 the site that did not take a backup drops its shards from the page cache, and the comparison restores from that site. So we took the cold reads for the cause, and meant to read shards directly.
[`cold_reads.py`](trials/cold_reads.py) reads the 1 GiB of shards alone. All figures here are from an idle 32-core virtual machine, in three runs.

| Way | Seconds | In the kernel |
| --- | --- | --- |
| As the nodes do: advise, then read | 0.31 to 0.33 | 0.58 to 0.74 |
| That, and drop the pages afterwards | 0.42 to 0.45 | 0.67 to 0.74 |
| Read without advice | 0.31 to 0.32 | 0.36 to 0.40 |
| Read directly | 0.25 to 0.26 | 0.18 to 0.19 |

Direct reads could save 0.06 s, and would cost a spinning disk several requests for each shard. They were not built.

## The cause is the disk

[`large_restore.sh`](trials/large_restore.sh) makes one backup, restores it three times into new folders, and then runs `dd`. The builds took turns.

| In this order, seconds | 0.5.0 | 47736bef |
| --- | --- | --- |
| From the cold site | 5.48, 1.03, 0.95 | 1.08, 1.04, 1.02 |
| The same again | 4.70, 1.03, 1.01 | 0.83, 0.82, 0.75 |
| From the other site | 5.14, 2.72, 3.25 | 3.53, 2.96, 2.97 |
| `dd` of 2 GiB, direct | 5.60, 5.64, 4.65 | 4.79, 4.66, 4.94 |

Both builds are fast or slow by their place in the order, and `dd` is slower than either. The first run followed 4 GiB of other writes.
[`disk_burst.py`](trials/disk_burst.py) shows the same with no product at all:

| 2 GiB, seconds | First | Second | Third | Fourth | Fifth | Sixth |
| --- | --- | --- | --- | --- | --- | --- |
| Into one file, again and again | 0.32 to 0.41 | 0.29 to 0.33 | 0.34 to 0.37 | 0.33 to 0.38 | 0.30 to 0.37 | 0.32 to 0.36 |
| Into new files | 0.36 to 0.45 | 0.33 to 0.39 | 0.33 to 1.07 | 0.48 to 1.34 | **3.97 to 4.74** | **3.84 to 4.82** |

The virtual disk takes about 7 GB of new data at 6 GB/s, most likely into its host's cache, and the rest at 450 to 550 MB/s.
The comparison writes 7 GB just before it restores: the file, a copy of it, and the backup at two sites.

## What stands in the way

Past that burst no tool can write 2 GiB in under 3.8 s, so the aim cannot be met there, and both tools run at the disk's speed.
Within it, a restore takes 1.0 s from cold nodes and 0.8 s from warm ones, against 0.6 and 0.35 s for the disk alone. Nothing was changed.
Any figure on this machine that follows 7 GB of writes measures its disk, first backups too.
