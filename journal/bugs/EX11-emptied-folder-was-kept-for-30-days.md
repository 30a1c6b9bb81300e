# EX11: A folder that emptied while the last backup could not be read was kept for only 30 days

Fixed in 0.9.0.

**Found by** a developer (a model), by reading, and then shown on whole nodes in simulated time.

**How it showed.** A named folder was empty on a night when the last backup's key was out of reach. The new backup was saved, where it is otherwise refused. A policy then set the only backup of that folder to expire after 30 days.

**Cause.** The new backup was compared again once the key was back. That comparison did not know which folders the client had found empty, so it closed the break in the line's chain, and the records then proved a witness.

**Fix.** The second comparison of a suspect backup looks in both trees for a named folder that has lost its contents. If it finds one, the backup gets its marks and stays misjudged. The earlier one then expires only for a tree that has the folder.

To count every doubtful backup as a break would have been one line. But a break is kept as long as any backup before it, so each false doubt would have cost a backup for seven years.

**Cost.** The backup that shows the break stays too, and `--allow-empty` afterwards frees neither. Its home compares the two again every 30 seconds while it is recent.

**Test.** `TestEX11_*` in `internal/node/tests/witness`.
