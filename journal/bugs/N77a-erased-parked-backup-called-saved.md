# N77a: A parked backup that had been erased was called saved

Fixed. Nothing was lost that an officer had not erased.

**Who found it.** The simulation, in one seed of about 7,900: `-kind turns+park -first 18192`.

**How it showed.** A backup was parked, and the answer was lost. An officer erased it while its client was still asking. The client then exited 0, though the backup had never been committed.

**Cause.** A repeated commit that finds an erasure's tombstone is told that the commit was made, with only the backup's ID. Before parking, only committed backups could be erased.

**Tried.** A parked backup's tombstone has no history, but a committed one's loses its history once its key is destroyed. So a node cannot tell them apart without a new field.

**Fix.** A client that has asked to park takes that answer for an unknown outcome, and exits 6.

**Cost.** Such a backup exits 6, so its caller has to look.

**Test.** `TestR24_AnErasedBackupThatMayHaveBeenParkedIsNotCalledSaved`.
