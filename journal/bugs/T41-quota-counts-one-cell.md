# T41: A quota counts only one cell of a source that a client up to 0.3.0 has split

Fixed. Such a source could pass its quota by what it had in its earlier cell.

**Who found it.** A tester of the operator's tools.

**How it shows.** Under 0.3.0, a source backed up before and after `cell add`. After the upgrade `quota show` counted 102 KiB of its 3.1 MiB, and 2 MiB more were taken under a quota of 4 MiB.

**Cause.** That release moved the source to the new cell. A commit and `quota show` add up one cell's backups.

**Refusing old clients does not close it.** The backups that they left stay where they are, for years if they are locked.

**Fix.** A commit and `quota show` add the source's accounts in each cell that it may have had. 0.3.0 left no record of which cells it added, so nearly every source of a large cluster has such cells, and asking at each commit would let one cell's outage refuse backups in the rest. So a backup's charge records that no other cell had any, and the next commit goes by that. No later release moves a source, so the finding stays true. It takes one field, and no new command in the log.

**Test.** `TestAQuotaCountsEveryCellOfASplitSource`.

**Cost.** A source's first commit under a quota asks about the logarithm of the number of catalog cells, and exits 5 if one of them is down at both sites. Going on without the answer would let the source pass its quota. A chunk that a split source has in both cells is charged twice, until the earlier backups have gone.
