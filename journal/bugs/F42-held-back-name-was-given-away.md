# F42: A backup that was held back was said not to exist

Fixed. Its name gives exit 5 until it is reinstated.

**Found by** a tester of the core who kept a record (a model).

**How it showed.** `wal-fetch` exited 4 for a locked segment that west was holding back, `--once` took other bytes under its name, and `erase` exited 4.

**Cause.** Holding a backup back takes it out of the name index. The other site answered from its own tombstone.

**Fix.** A search by name first opens the source's backups that are held back. Readers already ask both sites before they say that a name is absent. From level 3 on, writers do too, and so does a repeated erasure.

**Cost.** An erasure of a backup that is gone crosses the link once.

**Test.** `TestF42_AHeldBackBackupKeepsItsName`.
