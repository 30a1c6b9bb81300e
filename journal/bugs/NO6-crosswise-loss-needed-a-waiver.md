# NO6: Cells that were lost crosswise could be replaced only with a waiver

Fixed, at any format level, once the nodes are upgraded.

**Found by** a tester (a model), on real programs.

**How it showed.** East lost cell 0, west lost cell 1, and east's cell 1 restarted. Every backup restored, but `cell replace` spoke of last copies, and went on only with `--accept-loss`.

**Cause.** The check for last copies asks every catalog what its backups need, and whether it holds one back. A cell that has started without its twin answered both questions only within its own site.

**Fix.** It answers the other site too. It has reached its high-water marks, and its own site already took its word for the same check. A cell that is behind its marks still refuses.

**Test.** `TestNO6_CellsThatAreLostCrosswiseAreReplacedWithoutAWaiver`.

**Cost.** None.
