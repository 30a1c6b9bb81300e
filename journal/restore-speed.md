# Restore speed

All figures are from one 32-core machine with ext4, shared with other heavy work (load averages of 50 to 600
unless stated), so CPU seconds say more than wall time.

## Writing one large file
The plan was for 32 workers to `pwrite` their parts of a file at once. A test program that wrote 2 GiB from memory,
twice each way on a quiet machine, showed why not:

| Way | Wall, s | CPU, s |
| --- | --- | --- |
| 32 × `pwrite` | 5.06, 1.17 | 98.6, 25.5 |
| The same after `fallocate` | 0.72, 0.53 | 16.0, 12.6 |
| `mmap` after `fallocate` | 1.33, 1.50 | 36.4, 45.4 |
| `pwrite` behind a Go mutex | 0.66, 1.46 | 1.1, 1.9 |
| The same after `fallocate` | 0.61, 1.13 | 1.0, 1.5 |
| `O_DIRECT` after `fallocate` | 0.40, 0.40 | 0.3, 0.3 |

ext4 lets one buffered writer into an inode at a time, and the others spin. Behind a mutex they sleep, and their cores
go to decrypting. Folders get the same mutex for the same reason. `O_DIRECT` is the fastest here, and is not used:
it needs `fallocate`, so the holes must be known first, and it ties a restore to the disk's speed, which on this
virtual disk is an unusual 5 GB/s. [Later](large-file-limits.md#the-restore-missed-narrowly) it was taken up for large files.

Writes of 1 MiB instead of 256 KiB gave 0.90, 1.25, 1.34 and 1.82 s against 1.07, 1.10, 2.01 and 1.31 s, alternately:
no clear gain, for 70 MB more memory. Not kept.

## Through the command line
With 16 nodes, default chunks and the nodes' files in the page cache:

| Restore | Wall, s | Client's CPU, s | Memory |
| --- | --- | --- | --- |
| 10 files, 29 KiB (five calls) | 0.021 to 0.035 | 0.02 | 24 MB |
| One 2 GiB file that compresses 2:1 | 1.12, 1.34, 1.66 | 5.9 | 182 MB |
| 70,020 real files, 853 MiB | 1.05, 1.18, 1.23 | 7.3 | 209 MB |
| One file of a million in one folder, empty cache | 0.03, 0.13, 0.14 | 0.03 | 36 MB |
| A million files in the top folder | 114 | 122 | 108 MB |

The profile of the 70,020 files is flat: 24% is the kernel making files, 12% zstd, 11% writing and 7% hashing.
The last row is poor. It is nearly all kernel time, one folder takes one change at a time, and each of
those files is also renamed out of the staging. It was [taken apart later](command-times.md#a-million-files-in-one-folder).

`/usr` (149,415 entries, 5.4 GiB) peaked at 300 MB while the machine was overloaded, although the live heap in
similar runs is 60 to 80 MB. The command now sets the same soft memory limit as a backup does.
