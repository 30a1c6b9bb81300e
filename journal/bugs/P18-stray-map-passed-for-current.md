# P18: A stray map passed for the current one

Fixed. Maps are told apart by their lineage, and a hold is acknowledged only by cells that have that very list.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** East's cell 0 logged a hold that reached only east's other cell, and came back on empty disks while that cell was cut off. The next hold got the same revision.
Its repeat said that it stood already, and that cell went on with the stray hold alone. A map of the same version was confirmed as current too, so a removal could go by policies that nobody had.

**Cause.** Versions and revisions were compared by number. The fix of D35 skips them when a cell 0 is replaced, but not when it loses its log.

**Fix.** A stray that has a deposit is made [void](L30-lost-map-change-returns.md), by a map that skips its version and revisions. Any other is [merged](D42-parted-maps-and-cases.md), and the result has revisions above both.
At first cell 0 outranked every such map, which lost acknowledged holds (D42).
A cell refuses to acknowledge other holds of its own revision, and the repeat raises that. An expiry compares the policies themselves with those of its plan.

**Tests.** `TestR20_AStrayMapOfTheCurrentVersionIsNotConfirmedAndGivesWay` and `TestR20_ACellsStrayHoldDoesNotPassForOneThatIsAcknowledged`.

**Cost.** See D42. Under the first fix a stray hold stayed in its cell if later changes had passed the stray version. A map that follows one with other holds now always has the higher revision, and the seeded tests of D42 and L30 compare every node's holds with the listed ones.

**Rejected.** Putting the date in the version: with wrong clocks, the stray map could then replace one that was acknowledged.

**Attacked.** With the stray map in the log of cell 0 itself, on disks that return, the acknowledged one stands. With no later change at all the stray one acted late: [L30](L30-lost-map-change-returns.md).
