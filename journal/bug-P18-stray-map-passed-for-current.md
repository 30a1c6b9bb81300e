# P18: A stray map passed for the current one

Fixed. Cell 0 outranks a map that has its version and another change, and a hold is acknowledged only by cells that have that very list.

**How it showed.** East's cell 0 logged a hold that reached only east's other cell, and came back on empty disks while that cell was cut off. The next hold got the same revision.
Its repeat said that it stood already, and that cell went on with the stray hold alone. A map of the same version was confirmed as current too, so a removal could go by policies that nobody had.

**Cause.** Versions and revisions were compared by number. The fix of D35 skips them when a cell 0 is replaced, but not when it loses its log.

**Fix.** A node names the change that made its map. Cell 0 confirms no other of that version, and makes a later one that skips the revisions.
A cell refuses to acknowledge other holds of its own revision, and the repeat raises that. An expiry compares the policies themselves with those of its plan.

**Tests.** `TestR20_AStrayMapOfTheCurrentVersionIsNotConfirmedAndGivesWay` and `TestR20_ACellsStrayHoldDoesNotPassForOneThatIsAcknowledged`.

**Cost.** One field in a call between nodes. If later changes have passed the stray version, its hold stays in that cell until the next change to the holds.

**Rejected.** Putting the date in the version: with wrong clocks, the stray map could then replace one that was acknowledged.

**Attacked.** With the stray map in the log of cell 0 itself, on disks that return, the acknowledged one stands. With no later change at all the stray one acted late: [L30](bug-L30-lost-map-change-returns.md).
