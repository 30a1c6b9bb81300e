# NO2: A merge of two histories shut out the nodes that held the backups

Fixed. The case in which the live history has not changed its map needs level 5.

**Found by** a tester (a model), on real programs.

**How it showed.** Four nodes of west were replaced, and both sites went back to earlier images. The live history replaced three nodes of east, and saved 20 locked backups. West's newer machines returned, east's three new nodes were shut out, and 6 to 11 of the 20 were lost at both sites.

**Cause.** The merge kept the nodes of the map that had given out more IDs, whichever had the data. The same loss followed if the abandoned history had only changed the secret, or had replaced nodes of east while the live one changed nothing.

**Fix.** A node refuses a merge that would drop nodes which a site runs on, and a start of both sites at once parts the map from any other history's. [The decision](../histories-that-cannot-merge.md) has the options, and what remains.

**Tests.** `TestNO2_NoMergeDropsTheNodesThatAHistoryRunsOn` has four such pairs of histories. Two more tests show that a harmless merge still happens, and that `--merge-histories` forces one.

**Cost.** After a refusal, no backups until an operator acts. Each start of both sites at once adds one version to the map.

One run of the whole suite failed in this test, because the other history's cell answered as working, and the refusal named only that. It now gives both reasons.
