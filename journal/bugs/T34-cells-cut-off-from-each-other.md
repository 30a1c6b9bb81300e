# T34: `status` said healthy while two cells of one site could not reach each other

Fixed. It is `degraded`, and names the cells.

**Who found it.** A tester of the operator's tools suspected it.

**How it showed.** With the network cut between east's two cells, reads at east failed and cleanup could not finish. Backups and erasures went on. `status` said `healthy`.

**Cause.** A cell tried only its twin. What one node could not see was filled in from the other site's view.

**Fix.** The cells that answer then try each other, site by site (`status/reach.go`). The client asks again after two seconds before it believes a failure, since a node may not have noticed a return.

**Limits.** One node tries for its cell, and tries the next 16 cells only. That finds any split of a site, but not every cut between two nodes.

**Test.** `TestStatusTellsOfCellsOfOneSiteThatDoNotReachEachOther`, which fails without the fix.

**Cost.** A new call between nodes and a new field of the reply. With several cells `status` makes one more round trip, and during such a cut it can take several seconds longer.
