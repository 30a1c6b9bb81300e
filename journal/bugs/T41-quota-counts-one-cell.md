# T41: A quota counts only one cell of a source that a client up to 0.3.0 has split

Open. Such a source can pass its quota by what it has in its earlier cell, for as long as those backups last.

**Who found it.** A tester of the operator's tools.

**How it shows.** Under 0.3.0, a source backed up before and after `cell add`. After the upgrade `quota show` counted 102 KiB of its 3.1 MiB, and 2 MiB more were taken under a quota of 4 MiB.

**Cause.** That release moved the source to the new cell. A commit and `quota show` add up one cell's backups.

**Weighed, and not built.** The commit could ask each cell that may have held the source. But 0.3.0 left no record of which cells it added, so nearly every source of a large cluster would
ask others, and one cell's outage would refuse backups in the rest. To add the cells up in `quota show` alone would show a charge that is not enforced.
A fix would look once, when a source first gets a quota, and store what it found. That is a new record in the log.

**Test.** `TestKnownBug_T41_AQuotaCountsOnlyOneCellOfASplitSource`.
