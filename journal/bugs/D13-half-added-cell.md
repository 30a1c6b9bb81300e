# D13: A cell that was half added stopped cleanup and `site replace` for good

Fixed. `node replace`, `cell replace` and `site replace` all work while a new cell has yet to start.

**Who found it.** The review of 0.4.0.

**How it showed.** After `cell add`, one host never started, or a site was lost before its half ran. No command could end that: cleanup and `check` waited for ever, and with a site lost no backup could commit again.

**Cause.** A replacement demanded a complete twin, and a new half becomes that only beside the other half. A cell's first start needs every member, and only its own leader dropped one that was leaving.

**Fix.** A cell that takes no packs has never held anything, so the guard skips it. The first cell's leader drops the leaving nodes of such a cell while it has no leader. That job does not wait for the site's other cells, as cleanup's does.
The nodes of a new cell ask cell 0 for the map, since neither half may have a leader who would be told.

**Tests.** `TestR8_ASiteThatIsLostWhileACellIsAddedCanBeReplaced` and `TestNodesOfANewCellThatNeverRanCanBeReplaced`. Both fail without the fix.

**Cost.** None. Cleanup and `check` still wait until the new cell runs. Leaving it out of cycles was weighed and dropped: a coordinator that had gone back could then forget that it had listed the cell.

**Attacked.** Read against the guard of D8 and old maps, and its scripts were run again. Nothing was found.
