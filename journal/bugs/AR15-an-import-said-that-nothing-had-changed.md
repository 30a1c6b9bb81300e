# AR15: An import said that nothing had changed, and lost its warnings and audit entries

Fixed.

**Found by** two testers, of the operator's tools and of the inventory's leads (models).

**How it showed.** An import that met a quota exited 5, having added locked backups. Repeated, it did not name another archive that had copies of those. A `backup --taken` that was killed after its commit had no audit entry.

**Cause.** Only passing errors were turned into exit 6. The warnings were gathered from what this run had added. The entry was logged after the commit, under the client's call.

**Fix.** Once the archive is recorded, every failure exits 6, and an import that ends with refusals exits 7, or 3 if all were erasures, or 1 if no backup is in the cluster. The warnings come from the archive and from what the cluster holds. The record names its importer, and the log writes the entry as it files the backup.

**Cost.** The entry needs level 5, and a record grows by two names. An archive that was imported and then retired here is named again by a later import.

**Test.** The tests `TestAR15_*`.
