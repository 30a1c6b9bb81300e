# T13: `status` gave a cut-off node's view as the cell's

Partly fixed. It asks the cell's other side too, unless `--site` leaves it only a node that is cut off.

**How it showed.** With one node cut from its cell, some answers said "a cell without a leader" and "7 nodes down". With one cut from the twin, they said that the link between the sites was down. Backups worked throughout.

**Cause.** One node spoke for its cell, whichever was asked.

**Fix.** If most of a cell is silent and no leader shows, those members are asked for their view, and the client asks the other site as well. A node that knows itself stranded reports that its cell reaches the twin.

**Test.** `TestStatusSaysThatBackupsWorkThoughItAsksANodeThatIsCutOff`.

**Cost.** While most of a cell is down, `status` asks both sites. With `--site`, a node that is cut from its cell can still give only its own view.

**What is left.** Such a node reaches nobody who knows better, and the client asks one node of a site. Leave out `--site`. Having the client try further nodes has not been tried. Test: `TestKnownBug_T13_StatusAtOneSiteGivesACutOffNodesView`.
