# D4: Two cells whose disks were not mounted started afresh

Fixed. A cell that has served and is empty at both sites serves nothing, until its disks are back or an administrator gives it up.

**Who found it.** The review of 0.4.0.

**How it showed.** All nodes started on empty mount points, founded a new cell and were "healthy". They wiped every key in `key_dir`, and set their marks to 0. If only the catalog
cell was empty, cleanup took the other cells' packs. If only a cell of packs was, new backups inherited the loss.

**Cause.** Two cells that had never compared themselves took each other for new, and skipped the marks. A cell of packs had no marks to speak of.

**Fix.** The mark says that its cell has served. Without marks, key shards in use say the same, and so do other cells of the site that have seen a cleanup cycle. Two
empty cells with any such sign stay closed, so they mark nothing and lower nothing. `site accept-old --afresh` is the way on. It needs both halves to answer, is audited as
`start-afresh`, and still spares the keys (D5). The cell then logs as lost what other cells' backups need of it, so `status` says `data-lost`. An empty cell with a whole twin rebuilds as before.

**Tests.** `TestR16_ACellOfPacksThatIsOldOrEmptyAtBothSitesWaitsAndThenShowsItsLoss`,
`TestR16_CellsThatHaveServedDoNotStartEmptyByThemselves`, `TestR9_AnEmptyCatalogCellHasNoOtherCellSwept` and
`TestR16_TheOperatorsWordStartsEmptyCellsAfreshAndSparesTheirKeys`. They fail without the fix.

**Cost.** The mark's format is version 2. A mark of version 1 counts as "has served", so a cell that was added under 0.4.0 and never started needs `--afresh` once.
An empty cell waits up to a second for other cells that are silent.

**Limit.** If the state folders are lost too, the keys are on the data disks, and no other cell of either site runs at that moment, nothing is left that could tell.
Recording the founding in the map was weighed: the map lies in the same folders, and would have needed both sites' cell 0 at each founding.

**Attacked.** Three to eight disks were unmounted at each site, with and without a `key_dir`, and mounted again at once or in turn. Cells that could not vouch stayed closed. Those that could lost data: [D32](D32-repairs-on-the-wrong-disks.md).
