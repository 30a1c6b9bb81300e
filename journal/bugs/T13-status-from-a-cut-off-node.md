# T13: `status` gave a cut-off node's view as the cell's

Fixed. It asks the cell's other side too, also with `--site`.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** With one node cut from its cell, some answers said "a cell without a leader" and "7 nodes down". With one cut from the twin, they said that the link between the sites was down. Backups worked throughout.

**Cause.** One node spoke for its cell, whichever was asked.

**Fix.** If most of a cell is silent and no leader shows, those members are asked for their view, and the client asks the other site as well. A node that knows itself stranded reports that its cell reaches the twin.

That left `--site`, where the client asked one node. Now a node that is cut from its cell asks the twin, and a stranded one its cellmates.
For one that is cut from both, the client asks up to 16 of the nodes that it could not hear. All answers are merged by one rule, in `health/ask.go`.

**Tests.** `TestStatusSaysThatBackupsWorkThoughItAsksANodeThatIsCutOff`, and `TestStatusAtOneSiteIsNotTheViewOfANodeThatIsCutOff` for each of the three cuts.

**Cost.** While most of a cell is down, `status` asks both sites, and waits until the client has found those nodes down too.
