# F40: `--once` took other bytes under a name that its source had in another cell

Fixed, from level 3 on. Each cell that the source may have had is asked.

**Found by** a tester of the core who kept a record (a model). The race was known from reading, as part of N3.

**How it showed.** A source's first backup was running, or parked, when a cell was added. Its next went to the new cell. From then on `--once` exited 0 for other bytes under the first one's name. If the first was parked with `--once`, it could never be committed.

**Cause.** Other cells were asked only for a source's first backup in a cell, and only whether they had any.

**Fix.** The commit asks both halves of each such cell for the name. It reserves the name first, and a cell that has a reservation answers that it is busy, so of two rivals at least one sees the other. A cell with backups from before 0.6.0 also asks the cells that 0.3.0 may have moved the source from.

**What is left.** Such a parked backup waits for `upgrade finish`. The same bytes are saved again if the earlier backup is in another cell, since only that cell can extend its keep. Two rivals may both exit 5. A backup that is being parked reserves nothing, so a rival in another cell at that very moment is not excluded. That has not been shown.

**Cost.** Such a source's `--once` commits need those cells, and cross the link once more.

**Tests.** `TestF40_ANameIsTakenInEachCellOfItsSource` and `TestQ3_RivalsInTwoCellsDoNotBothSaveAName`.
