# S40: A full cluster never took its dead space back by itself

Fixed. A node with under 4 MiB of room rewrites every file that has dead space.

**Who found it.** A tester of the core.

**How it showed.** A cluster filled up, and a fifth of its data then expired. Every backup still exited 5, until someone ran `gc --wait`.

**Cause.** A node did that only with no room at all. But it refuses any shard that does not fit, so a little was always left.

**Fix.** `isFull` in `repair/compact.go` allows for the largest shard. A node also looks every ten seconds whether it has filled up, since its dead space may be older than that.

**Test.** `TestACellThatFillsUpTakesItsDeadSpaceBackUnasked`, which fails without the fix.

**Cost.** A node that stays this full copies a file for each dead chunk in it. Backups can still be refused until the first files are rewritten.
