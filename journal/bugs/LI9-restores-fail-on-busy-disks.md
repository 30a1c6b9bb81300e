# LI9: A crowd of restores on very slow disks starves the cell's log

Open. It is the restores' side of [P23](P23-slow-disks-finished-nothing.md). The same command resumes the restore.

**Found by** a tester, a model, on 256 nodes on separate machines.

**How it showed.** With one site dead and cold caches, 480 restores began at once. Eight nodes shared each disk of 150 operations a second. Within 86 s, 232 had exited 5, and five nodes ended themselves as hung. With 150 operations for each node, all 480 were right.

**Cause, by reading.** `internal/stores/shard/serve.go` lets eight requests reach the disk at once, but each prefetches 16 shards. The log's syncs and the node's pulse wait behind those. Opening a backup and renewing its lease wait for the log, with 15 s of patience.

**The fix that is left to try.** Bound the reads in a disk's queue by the time that they take, and let a restore wait while its cell's log advances.

**Test.** `TestKnownBug_LI9_ACrowdOfRestoresOnBusyDisksFails` in `internal/node/tests/limits` has 64 restores on disks of two operations a second. It showed in 30 runs of 30, and with 32 restores in half. One alone passes. Most runs fail since too few nodes answer a read, and only a few at the wait for the log. No node ends itself there.
