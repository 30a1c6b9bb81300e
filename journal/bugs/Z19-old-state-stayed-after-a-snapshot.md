# Z19: A node kept its old state on disk after a snapshot, and slept under Pebble's lock

Fixed. 0.7.0 has both.

**Found by** a reviewer of the design (a model), by reading Pebble's source, and by a measurement of the first.

**How it showed.** A node that took a snapshot kept most of its old state beside the new one: 79 of 97 MiB after 60 more flushes. And while the index's compactions failed on a full disk, its flushes and snapshots waited a second for each.

**Cause.** The old state is dropped by one range deletion. Pebble frees what such a deletion covers only if it has its tables' statistics, which were turned off. And Pebble calls the callback in which the store paused while it holds the database's lock.

**Fix.** The statistics are on. A failed compaction now pauses as it hands its grant back, and a failed flush as it next creates its table. Both steps run outside the lock.

**Weighed.** A manual compaction after the snapshot frees nothing while a reader still has the old state, and a crash would skip it.

**Tests.** `TestZ19_TheOldStateLeavesTheDiskAfterASnapshot` found 41 MB for 20 MB of state without the fix. `TestZ19_AFailingJobPausesWithoutHoldingUpSnapshots` hung.
