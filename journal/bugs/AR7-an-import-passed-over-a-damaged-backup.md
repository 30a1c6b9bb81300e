# AR7: An import passed over a damaged backup

Fixed, but for a source that has moved to another cell.

**Found by** a tester of the operator's tools (a model).

**How it showed.** An archived backup rotted at both sites. The import exited 0 with "The cluster had 1 already", and nothing could put it back.

**Cause.** Any live record counted as present.

**Fix.** A backup whose damage is logged counts as absent. The copy is added just after it, with its lock, keep and holds, and the log takes it only while the damage stands. It is not mended in place, since the cluster has only the importer's word for the bytes. Below level 5 the import names it and fails.

Erasing or redacting the copy erases the damaged one first. The plan was that an erasure of either should erase both. But the manual's cure for damage is to erase the damaged backup, which would then have destroyed the only good copy. So that erasure is refused, and names the copy.

Both must be in one cell, so that no erasure has to ask the others. A source that has moved since is refused by name.

**Cost.** Level 5. Each erasure looks for its backup's siblings in two short ranges. The damaged backup stays listed, and `check` reports it, as long as its copy stays.

**Test.** `TestAR7_AnImportAddsACopyBesideADamagedBackup`.
