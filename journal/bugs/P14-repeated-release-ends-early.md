# P14: A repeated release or removal of a quota exited 4 too soon

Fixed. Each says that there is nothing to remove only once every cell knows.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** With a cell cut from cell 0, `release --source` and `quota remove` exited 6. A repeat exited 4 at once, while that cell still refused erasures and backups.

**Cause.** Both looked only at the map.

**Fix.** A repeated release exits 5 until every cell has the change ([L29](L29-misspelt-release-exits-0.md)). `quota remove` always waits for every cell. Neither adds to the trail.

**Test.** `TestR20_ARepeatSaysThatThereIsNoHoldOrQuotaOnlyOnceEveryCellKnows`.

**Cost.** While a cell is away, a mistyped name exits 5 or 6 and not 4.
