# T2: Backups were refused, and no critical alert fired

Fixed. Three more rules cover too few working nodes, a silent cell, and a silent cluster.

**Who found it.** The review of 0.4.0.

**How it showed.** With a third node of a cell down after repair, with all nodes down, and with one site gone and the other closed, Prometheus raised only warnings.

**Cause.** No rule counted working nodes, and the two that there were needed series which go with the nodes, or with a closed cell.

**Fix.** `TooFewNodes` counts a cell's nodes that serve. `NoNodeAnswers` needs only Prometheus's own series. `CellSilent` compares the cells that answer with a new gauge, `lockvault_node_cells`,
so it needs no memory of series that have gone.

**Test.** `TestAlertRules`, which fails with the old rules. Its healthy case had one node, and now has six.

**Cost.** Operators must install the new `alerts.yml`.

**Attacked.** A real Prometheus watched nodes that were cut from their cell or from the twin, and its critical alerts matched whether backups worked. Folders that failed their writes raised none: see T12.
