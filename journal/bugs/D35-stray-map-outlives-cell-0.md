# D35: A cell kept a map that its lost cell 0 had never passed on

Fixed. The map that replaces a cell 0 skips the revisions which that may have used, and a node takes it whatever shape its own has.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** The link failed as east's cell 0 logged a change, which reached only east's other cells. Cell 0 was then destroyed, and replaced from west.
If the change was a hold on a source, the next hold exited 0 and was not in force in those cells, which kept the stray one. If it added a cell, they refused every later map, and their backups stopped for good.

**Cause.** The replacement skipped the stray version's number, but not its revision of the holds. And a node refused a map with fewer cells than its own, or with a node in another cell.

**Fix.** `UpdateAlone` also skips a revision of the holds and of the policies. Only the log checks that a change keeps the cluster's shape. A node still refuses a map that moves or drops its own cell, lowers `max-skew` or brings a site back.

**Test.** `TestR8_ACellGivesUpAMapThatItsLostCell0NeverPassedOn`. Both cases fail without the fix.

**Cost.** Each cell logs its holds once more after such a replacement.
