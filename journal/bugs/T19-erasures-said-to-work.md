# T19: `status` said that erasures worked while each exited 6

Fixed. It says that they cannot be completed in a cell with three nodes down.

**Who found it.** A tester of the operator's tools.

**How it showed.** With three of a cell's ten nodes down, `status` said "New backups, locks and erasures work". Every `erase` exited 6, as it must: any of the three may hold a shard of the key.

**Cause.** The sentence went by six working nodes, which is enough for a backup. An erasure needs all but two.

**Fix.** It also counts the nodes that are down in each cell that has had backups.

**Test.** `TestErasuresAreNotSaidToWorkWithThreeNodesOfACellDown`, which fails without the fix.

**Cost.** None.
