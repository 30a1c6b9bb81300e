# T12: Folders that failed their writes stopped all backups, and no alert fired

Fixed. A node that cannot store keys or shards says so, and counts as not working.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** The folders of keys, or of shards, were made to fail on three nodes of a cell. Every backup hung, `status` said healthy, and no metric moved.
Two rules were wrong too. `CellFull` counted nodes that were catching up as having room. A new cell that waited for its hosts raised four critical alerts, while `status` said that backups worked.

**Cause.** Only a failure of the log's folder stopped a node. The others were only logged.

**Fix.** After a failed write, each report tries a small file in that folder, until one succeeds (`trouble.Folder`). Meanwhile the node has a problem, counts against those that its cell can lose, and `lockvault_node_caught_up` is 0.
`CellFull` counts working nodes only, and the rules leave out a cell with `lockvault_node_unused`.

**Tests.** `TestStatusSaysSoWhileFoldersThatFailTheirWritesStopBackups`, and two more cases in `TestAlertRules`.

**Cost.** One field in a node's report, and one gauge. A folder is suspected only once a backup has tried it.
