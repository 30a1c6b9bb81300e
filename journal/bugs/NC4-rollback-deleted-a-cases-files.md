# NC4: A machine's own rollback with `--without-cases` deleted a case's files

Fixed in 0.9.0. It needs new nodes and the new client, and no format level.

**Found by** a tester of the clients (a model).

**How it showed.** A rollback to a backup from before a patient's folder said that no case covered any file, and deleted the live folder. With the restore role it was spared.

**Cause.** A machine is told only those of a case's paths that its backup holds, so that it cannot learn who has asked for an erasure. It was not told that there were others.

**Fix.** The node names the cases whose paths it has withheld, and a restore that deletes then exits 8. To let the machine ask about each path that it would delete would let it test guesses.

**Test.** `TestNC4_AMachinesRollbackNeverDeletesACasesFiles`.

**Cost.** While a case covers its source, a machine's own credential often cannot combine `--delete` with `--without-cases`.
