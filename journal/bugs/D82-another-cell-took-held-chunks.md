# D82: Replacing another cell took the only chunks of a backup that was held back

Fixed. To replace any cell of that site takes `--accept-loss` until the backup has been reinstated.

**Who found it.** A tester of the fix of [D77](D77-replacement-took-a-held-key.md).

**How it showed.** West's cell 0 held a locked backup back, and east cleaned up its chunks. `cell replace west 1` was accepted, and the backup was damaged at both sites.

**Cause.** The check asked only about the replaced cell's own backups, but a backup has packs in every cell.

**Fix.** It asks about each catalog cell that stays, too (`reshape/heldback.go`). Both halves are asked, and one answer will do, so cells that are lost at different sites can still be replaced.

**Test.** `TestR13_ACellIsNotReplacedWhileAnotherHoldsABackupBack` fails without the fix. `TestR8_ACellIsReplacedWhileHalfOfAnotherIsDown` guards the ordinary case.

**Cost.** A replacement reads every catalog cell's trail, may wait for a silent cell, and needs a leader in one half of each. With another cell paused it took 8 s in place of 0.2. It is refused even if the replaced cell has none of the chunks.
An entry whose backup was given up stands against every cell of that site.
