# NO3: Status was healthy before two histories had met

Fixed at level 5.

**Found by** a tester (a model), on real programs.

**How it showed.** Both sites went back to images and served, and west's newer machines returned. For about a second `status` was healthy, with 6 backups at east and 9 at west. With west lost then, east lacked three locked backups.

**Cause.** Only the cell that starts compares itself. Its twin looks once a second, and no verdict waited for that.

**Fix.** The node that has made a comparison asks the twin how many of its records that lacks, and reports a problem until there are none (`rebuild/unmet.go`). A comparison of the sites' totals in `status` would miss locks and holds, and is never exact while backups run.

**Test.** `TestNO3_NoClusterIsHealthyUntilItsHistoriesHaveMet` holds east's look up.

**Cost.** One more search by digests at each start of a cell. No call waits for it.
