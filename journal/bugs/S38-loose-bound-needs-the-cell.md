# S38: With small chunks, a source far under its quota still needs a cell that is down

Partly fixed, and the rest is a [known limit](../../docs/promises.md#known-limits). Chunks that fill their packs no longer need the cell, but a few in each of many packs still can. Since [N19](N19-quota-counted-backups.md) such a backup exits 5 within seconds, and `status` names its source.

**Who found it.** A tester of the fix of [S36](S36-bound-missed-tree-nodes.md), which caused it.

**How it shows.** As [S35](S35-quota-needed-every-cell.md), with chunks of 4 KiB. Nothing is lost, and no answer is wrong.

**Cause.** Each chunk in another cell counts as 256 KiB, so the bound passes the quota, and the exact sizes must be read from that cell. At the default size that happens from about a quarter of the quota.

**Fix.** A source's chunks in one pack count as 16 MiB at most, which is more than any pack holds. A large backup of small chunks is then bounded about as closely as one of the default size.

**What remains.** The bound is up to four times the size of full packs, and up to 256 KiB a chunk in others. A source that it takes past its quota needs the cell, which must be down at both sites for that to show.

**Why no bound closes it.** Take two sources with the same records and refs, one with tiny chunks and one with large nodes of a tree. Only the tables in that cell tell them apart, and one is over its quota.
Going by the logical size or by the size of chunks let that one through ([S32](S32-quota-undercounted-trees.md), [S36](S36-bound-missed-tree-nodes.md)), which is a wrong answer.

**Why nothing else does.** Releases up to 0.5.0 stored no size with a backup that had no quota, and the cell may be down from the moment of the upgrade. So no earlier measuring, at commit or when the quota is set, covers every case.
The nodes that are up then hold the same bytes for both sources, and must give both the same verdict. A yes commits a backup over its quota, for seven years if it is locked. A no costs time, and its message claims only what is true: that the sizes cannot be read now.
A backup that still uses any of those chunks is refused by R19 in any case.

**Failed attempt.** Going by the size of chunks only while the cell does not answer. The known test then passed, but so did the backup of a source whose same 500 refs were nodes of a tree,
and which was refused as over its quota once the cell was back. It was not kept.

**Since done.** A backup's size is logged once it has been measured. That cannot help if the cell goes down before the first measurement, as it did in the report.

**Tests.** `TestAPackOfSmallChunksInACellThatIsDownHoldsUpNoSourceFarUnderItsQuota` fails without the fix. `TestKnownBug_S38_*` shows the rest.

**Cost.** None.
