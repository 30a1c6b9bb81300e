# S42: A site that lost its disks while the cluster was full never finished its copy

Fixed. A copy from the twin may use as much of the headroom as a takeover. It could still stall until [S46](S46-emptied-site-stalls.md) was fixed.

**Who found it.** A tester of the core.

**How it showed.** A cluster was filled with locked backups, and one site started on empty disks of the same size. It copied 99% and stopped with "the cell is full", so some backups stayed at one site.
After the fixes of [S40](S40-full-cell-kept-dead-space.md) and [S43](S43-outage-left-cell-full.md) it still showed, in one run of two.

**Cause.** The copy sent ordinary puts. Its shards fall on other nodes than the twin's did, and the twin may have used its own headroom, so the last packs did not find six nodes with room.

**Fix.** The puts of a copy say so (`Cell.WriteCopy`), and may fill four eighths of the headroom. The rest stays for redactions, repairs of a node's own copies, compaction and the logs.

**Limits.** A site whose disks are too small even with that share needs more disks.

**Test.** `TestACopyFromTheTwinUsesHalfOfTheHeadroomAndNoMore`, which fails without the fix.

**Cost.** A put has a new field, which a node of an older release ignores. A site that has used this share has that much less room to take over a dead node's shards.
