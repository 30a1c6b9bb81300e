# F268: Both cells 0 can be replaced in a crosswise cut

Open. It is what the fix of [F24](F24-working-site-replaced-in-a-cut.md) leaves.

**Found by** the developer of that fix (a model).

**How it shows.** The second site's cell 0 is cut off from its twin and from the rest of its own site, while each cell 0 still reaches a half of every other cell. Each then accepts the other's replacement. By reading, one side's new backups are dropped when the maps merge.

**What was tried.** Both sides had to reach most of the second site's other cells. That closed it, but a tester (a model) found that cells which were really lost crosswise, east's cell 0 and west's cell 1, could then be replaced in no order without `--accept-loss`. It was undone.
Each side of this cut sees just what it would see after such a loss, so a rule that refuses one refuses the other. `TestR8_CellsThatAreLostCrosswiseCanBeReplaced` keeps that case working.

**What to do.** Make sure that a cell 0 is lost, and let one person replace it.

**Test.** `TestKnownBug_F268_BothCellsZeroAreReplacedInACrosswiseCut`.
