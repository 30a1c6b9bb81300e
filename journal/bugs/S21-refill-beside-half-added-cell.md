# S21: The index's refill never ended beside a cell that was half added

Fixed. A refill asks only the cells that take packs.

**Who found it.** A developer who tested upgrades.

**How it showed.** A cluster of 0.4.0 whose new cell waited for a host was upgraded. Every node said that it was refilling its index, until that cell ran.

**Cause.** The refill asked every cell in the map, and began again whenever one did not answer, so it read all the packs' tables over and over. The upgrade empties every index.

**Fix.** It passes over a cell that takes no packs, which has none.

**Test.** `TestARefillDoesNotWaitForANewCellThatHasYetToStart`, which fails without the fix.

**Cost.** None.
