# WD1: A backup that was made beside wrong disks went with them

Fixed for up to four wrong disks in a cell of eight, from level 5. Open for five or more.

**Found by** reading, when [KE1](KE1-rolling-start-destroys-keys.md) was fixed.

**How it showed.** Three nodes of each site ran on empty folders, and a backup was saved. With the right disks back, a site had three shards of its key.

**Cause.** New shards went to any six nodes, [in doubt](../doubt-about-disks.md) or not.

**Fix.** Each node hears who is in doubt. Placement then puts only two of those before the other quick nodes, for keys and packs alike (`site/doubt.go`).

**Not fixed.** With five in doubt, no four shards can lie on disks that stay. The only safe answer would be to refuse backups, but five new disks look the same, and a site that has refilled would then stop the whole cluster until an administrator came.
Likewise a node in doubt stands in for one that is down or slow, since the night would otherwise fail for a disk that is most likely right. [Racks come first](TD1-doubt-crowded-a-rack.md) too, and may need a third. A wide pack needs eight nodes that are not in doubt.

**Tests.** `TestR14_ABackupThatIsMadeBesideWrongDisksOutlastsThem` fails without the fix. `TestKnownBug_WD1_` is expected to fail.

**Cost.** With four of eight in doubt, each of the others takes a shard of every pack, which is a third more than its share, and the new disks fill more slowly. That ends with `accept-disk`. With two or fewer, nothing changes.
