# F161: A site without a leader was replaced over its parked backups and holds

Fixed. If only the client reaches the old nodes, it needs format level 3.

**Found by** a tester of the fixes for sites and disks (a model).

**How it showed.** East parked a backup and took a hold in a cut, and then lost five nodes. `site replace east` exited 0 without `--accept-loss`, while three still answered. The held backup could be erased.

**Cause.** Only a leader's report counts what a cell has taken alone.

**Fix.** Each node's high-water mark shows it too. The survivor asks the old nodes for their marks, and the client reads the same in their reports, even from nodes that have not joined their cell.

**Cost.** The command may wait a few seconds longer for silent nodes. A node that was down when its twin got those changes still shows them, so it may take `--accept-loss` where nothing would be lost.

**Test.** `TestR8_NodesWithoutALeaderStillTellOfWhatTheirSiteTookAlone`.
