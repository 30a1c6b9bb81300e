# L23: The shrunk mark was missed in a cell that 0.3.0 added

Fixed. A source's first backup in a cell is compared with the cells that it would have had before.

**Who found it.** The review of 0.4.0.

**How it showed.** After 0.3.0 had added a cell, 4 of 12 backups that fell from 100 KiB to 6 bytes had no mark.

**Cause.** 0.3.0 moved sources to a new cell, and did not record which cells it had added. Other cells were asked only where the map showed one.

**Fix.** `Map.MayHaveHeld` follows the source's choice back through the cells with lower numbers, as they were added.

**Test.** `TestR17_ABackupIsComparedWithThoseInTheCellThatItsSourceHadBefore`.

**Cost.** A source's first backup asks about ln N other cells of N, and waits up to 4 s for one that is silent. It then commits without the mark, which loses nothing: the other cell keeps its own newest backups.
A source that backed up while a cell with a lower number was still joining may have been in a cell that is not asked.

**Attacked.** Only its script was run again, and it passed.
