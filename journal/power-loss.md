# Power loss on real file systems

Ninety-seven power cuts under load, in two runs, lost nothing that had been acknowledged, and needed no operator.

**Setup.** Sixteen nodes from `lockvault init`, each a process with a loop-mounted file system of its own: eight ext4 and eight XFS. Each site's state folders were on one more.
Three sources backed up streams of 30 kB to 1.5 MB with shared parts, and erased at random. Cleanup ran every 3 seconds, with `gc --wait` beside it and a compaction deadline of 20 seconds.

**A cut** is `xfs_io -x -c shutdown`, which drops all that has not reached the device, and then a kill and a new mount.

| Cuts | Count |
| --- | --- |
| The whole cluster | 56 |
| One site | 22 |
| Two to eight nodes, of either site | 19 |
| Of all those, with the nodes running on into I/O errors for up to 2 seconds | 40 |

**Result.** 1,831 backups and 1,527 erasures were acknowledged. After each cut `status --wait-healthy` passed, and the eight newest backups, unless erased, were read from each site and compared.
At the end of each run so were all 149 that were left. Every erased one exited 4, and `check --read-data` and `audit verify` passed.

**Not covered.** A device that loses or tears writes which it has confirmed, and btrfs or ZFS.

On e155925 a tester cut the power of ext4 and XFS 49 more times, and nothing was lost. Pebble panicked a few times on an index whose disk had been cut: see [N17b](bugs/N17b-pebble-panicked-on-a-failing-disk.md).
