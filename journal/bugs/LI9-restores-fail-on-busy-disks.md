# LI9: A crowd of restores on very slow disks starved the cell's log

Fixed. It is the restores' side of [P23](P23-slow-disks-finished-nothing.md). The same command resumed the restore.

**Found by** a tester, a model, on 256 nodes on separate machines.

**How it showed.** With one site dead and cold caches, 480 restores began at once. Eight nodes shared each disk of 150 operations a second. Within 86 s, 232 had exited 5, and five nodes ended themselves as hung. With 150 operations for each node, all 480 were right.

**Cause.** `internal/stores/shard/serve.go` let eight requests reach the disk at once, but each prefetched 16 shards, and critical ones had no bound. The log's syncs and the node's pulse waited behind those, and opening a backup waits for the log. A read that had waited for 20 s failed, however the queue moved.

**Fix.** The disk is given as many reads as it finishes in about a second, and they give way to the log and the pulse. At level 5 a read waits for as long as its disk advances. [Busy disks](../busy-disks.md) has the design and the figures.

**Tests.** `TestLI9_BusyDisksOnlySlowACrowdOfRestores` in `internal/node/tests/limits` has 64 restores on disks of two operations a second, and failed in 30 runs of 30 before. `TestLI9_ACrowdOfReadsNeitherHoldsUpTheLogNorTimesOut` is in `internal/stores/shard`.

**Cost.** After an idle minute a disk starts with 16 reads at once, and needs two rounds to reach 128.
