# TK7: A refused late node closes both sites at their next restart

Open. No fix has been tried. In 0.8.0 the same steps lose backups.

**Found by** a tester who attacked TK5's fix (a model), in six runs of six on real processes.

**How it shows.** Both sites run on images from before a rotation, and a cell is added. One node returns on its newer machine, and is refused. When both sites then restart, nothing is served until that node is stopped. `status` does not name it, and advises `site accept-old`. No backup is lost.

**Cause,** by reading. The refused node can lead cell 0 under its own map, or its high-water mark closes the cell. Only leaders report a refused map.

**Test.** None yet.
