# T42: No alert told of a cut between a site's cells

Fixed. `LockvaultCellsCutApart` fires after two minutes.

**Who found it.** A tester, by reading.

**How it showed.** Two cells were cut from each other at both sites. Backups that shared chunks with the other cell were refused, and `status` named the links.
No metric did. Only the stalled cleanup would have raised a warning, half an hour later. A cut at one site alone refused none of eight backups.

**Cause.** Only `status` had the cells try each other.

**Fix.** At a scrape, each leader tries the next 16 cells of its site, and exports `lockvault_cell_neighbours_unreachable`.

**Tests.** `TestALeaderCountsTheCellsThatItCannotReach`, and the rules' own test.

**Cost.** Up to 16 small calls for each scrape of a leader. The alert fires too beside `CellSilent`.
