# F222: A node that had lost its copies of holds passed for one that had none

Fixed. It needs format level 3.

**Found by** a model, by reading the fix of [F182](F182-lost-hold-on-silent-nodes.md). The test below then showed it.

**How it showed.** Six nodes of twelve kept copies of a hold that their site took in a cut. The other six started on old data folders, with one of the first whose state folder was empty. The held backup's erasure was logged.

**Cause.** A node had no file of copies until the first such hold, so a lost file looked like no hold.

**Fix.** Each node writes the file, even an empty one, once it has heard enough of its cellmates. One without it counts as unknown, as a lost mark does. That does not apply in a cell that has committed nothing, or if a cellmate has heard enough since it started, so new nodes stop no erasure.

**What that left.** A node that had kept running, cut off, still said that it had heard enough. It had missed a later hold, and so vouched for an emptied folder when the others came back on old disks. Now a node says so only while a read of its log succeeds. That costs up to 250 ms for each question, and the asker tries again.

**Cost.** One synced file for each node, once. If a whole cell starts with half of its nodes silent or without the file, nothing is removed until one more answers or is removed.

**Tests.** `TestF222_AnEmptiedStateFolderVouchesForNoLostHold` and `TestF222_ANodeThatKeptRunningVouchesForNoEmptiedStateFolder`.
