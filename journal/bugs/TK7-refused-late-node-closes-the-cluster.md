# TK7: A refused late node closes both sites at their next restart

Fixed, at any format level. In 0.8.0 the same steps lose backups.

**Found by** a tester who attacked TK5's fix (a model), in six runs of six on real processes.

**How it shows.** Both sites run on images from before a rotation, and a cell is added. One node returns on its newer machine, and is refused. When both sites then restart, nothing is served until that node is stopped. `status` does not name it, and advises `site accept-old`. No backup is lost.

**Cause.** The refused node can lead cell 0 under its own map, or its high-water mark closes the cell. Only leaders reported a refused map. The test showed two more: the twin kept asking that very node for its map, and the node denied clients by its own secret.

**Fix.** A node that has not opened asks its cellmates for their maps every 2 s. If it cannot be merged with most of them, it hands its leadership on, shows no mark, turns away clients and other cells, and says so in `status` (`rebuild/estranged.go`).
To have it exit would have been simpler, but `status` would then advise starting it again.

**Test.** `TestTK7_ARefusedNodeKeepsNoCellClosed`, in which both cases fail without the fix.

**Cost.** A cell that has such a node opens about 5 s later. While a cell is closed, each of its nodes makes a small call to each cellmate every 2 s.

**What is left.** For its first 2 s the node can still deny a client.
