# D55: Beside a twin that had restarted, an old site listed a backup without its lock

Fixed. A restarted node tells of its protections too, and a cell that lacks something of its twin's does not pass for current.

Found by a tester of the fix of [D2](D2-running-node-vouched.md).

**How it showed.** East started on images from before a lock and a hold, the link was cut, and west restarted too. `list --site east` showed neither, though the client reached west.
A rival life of east did the same. West, which had both, exited 5 as if it were behind that life.

**Cause.** Only a node that had compared itself gave its last protections, or said that it lacked one. And the client took any cell that had not restarted for current.

**Fix.** A restarted node gives those of its mark that its log still has. The client puts each side's to the other. A node that lacks one does not count as current.
If a cell that has not restarted accounts for fewer commits and removals than its restarted twin, the answer is exit 5, since either may be the stray.

**Tests.** `TestR16_ATwinThatHasRestartedStillShowsAnOldImageToLackAProtection` and `TestR16_ARivalLifeDoesNotPassForCurrentBesideARestartedTwin`.

**Cost.** An answer from a restarted site is asked for twice if the other knows of a later protection. A restarted twin that has lost its marks tells of none.
