# L58: A site on old images hid a hold on a source that the other site's other cell had

Fixed. A client also asks the other site's other cells about the map, when a restarted cell answers alone.

**Who found it.** A tester of the fix of [L47](L47-old-images-hide-a-sources-hold.md).

**How it showed.** With two cells, east starts on images of whole machines from before a hold on a source, a quota and a policy, with the link cut. West's cell 1 runs, and its cell 0 is down.
`holds`, `list`, `quota list` and `policy list` showed none of the three, with exit 0.

**Cause.** Only the twin of the cell that answered was asked, although every node keeps the map.

**Fix.** The nodes of up to eight more cells are asked at the same time. Only what they tell of the map counts, since their other protections are of their own trails.
As before, a change counts only once both sites have had it, so a straggler stops no listing ([P19](P19-straggler-stopped-listings.md)).

**Test.** `TestR16_AnotherCellOfTheTwinShowsOldImagesToLackAChangeToTheMap` fails without the fix. It also shows that a site on its own disks still answers.

**Cost.** Up to eight more cells' nodes are called for each answer of a cell that has restarted alone. A silent site is still waited for once. No message changed.

**Not covered.** With more than nine cells, one answer is not checked against all of them. The bound keeps a listing's calls from growing with the square of the cells.
