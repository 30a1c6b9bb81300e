# S38: With small chunks, a source far under its quota still needs a cell that is down

Partly fixed. Chunks that fill their packs no longer need the cell, but a few in each of many packs still can. Since [N19](N19-quota-counted-backups.md) such a backup exits 5 within seconds, and `status` names its source.

**Who found it.** A tester of the fix of [S36](S36-bound-missed-tree-nodes.md), which caused it.

**How it shows.** As [S35](S35-quota-needed-every-cell.md), with chunks of 4 KiB. Nothing is lost, and no answer is wrong.

**Cause.** Each chunk in another cell counts as 256 KiB, so the bound passes the quota, and the exact sizes must be read from that cell. At the default size that happens from about a quarter of the quota.

**Fix.** A source's chunks in one pack count as 16 MiB at most, which is more than any pack holds. A large backup of small chunks is then bounded about as closely as one of the default size.

**Still open.** The bound is up to four times the size of full packs, and up to 256 KiB a chunk in others. A source that it takes past its quota needs the cell, which must be down at both sites for that to show.

**Why no bound closes it.** Take two sources with the same records and refs, one with tiny chunks and one with large nodes of a tree. Only the tables in that cell tell them apart, and one is over its quota.
Going by the logical size or by the size of chunks let that one through ([S32](S32-quota-undercounted-trees.md), [S36](S36-bound-missed-tree-nodes.md)), which is a wrong answer.

**Failed attempt.** Going by the size of chunks only while the cell does not answer. The known test then passed, but so did the backup of a source whose same 500 refs were nodes of a tree,
and which was refused as over its quota once the cell was back. It was not kept.

**Since done.** A backup's size is logged once it has been measured. That cannot help if the cell goes down before the first measurement, as it did in the report.

**Tests.** `TestAPackOfSmallChunksInACellThatIsDownHoldsUpNoSourceFarUnderItsQuota` fails without the fix. `TestKnownBug_S38_*` shows the rest.

**Cost.** None.
