# L41: With two catalog cells, `list` was out of order after one backup under a fast clock

Fixed. The client merges the cells' listings by date.

**Who found it.** A tester of the core.

**How it showed.** One backup was made while west's clocks were ten minutes fast. For the next ten minutes, rightly dated backups of its cell were listed after newer ones of the other cell.

**Cause.** A cell's positions never go back, so they stay ahead of its dates until those catch up. The client merged by position.

**Fix.** It compares the dates of the cells' next backups. A listing of one source, and so `latest`, still goes by position, which no wrong date reorders.

**Not covered.** A cell's own backups stay in the order of their commits. One that is still dated ahead is listed, with those after it, where its date belongs: see [L54](L54-row-dated-ahead.md).

**Test.** `TestAListingIsOldestFirstAfterOneCellsClocksHaveBeenFast`, which fails without the fix.

**Cost.** None.
