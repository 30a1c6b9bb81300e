# D23: Commands failed at random while a new cell waited for a host

Fixed. A client that needs the map falls back to cells that serve.

**Who found it.** The review of 0.4.0.

**How it showed.** After `cell add`, with one of the new nodes not yet running, two in five `credential issue` exited 5.

**Cause.** The client asked the first node that connected for the map. If that refused, it asked the same cell again.

**Fix.** It falls back to cell 0, and then to another catalog cell.

**Test.** `TestACellThatWaitsForAHostFailsNoCommandAndPutsNoDataAtRisk`, which fails without the fix.

**Cost.** With several catalog cells and no node that answers, the command waits for two cells in turn before it exits 5.

**Attacked.** By reading only. Nothing came of it.
