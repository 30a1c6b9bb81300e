# F114: A parked backup that had lost chunks answered for a repeat

Fixed.

**Found by** a tester of the core (a model), by reading.

**How it showed.** A repeat of `--once --park` exited 9 with the ID of a parked backup that this site could no longer read whole. The repeat's own sound copy was dropped.

**Cause.** Only its tree was read. A repeat of a committed backup asks about every chunk.

**Fix.** So does this one, at its own site. If any is missing, the bytes are parked again.

**Cost.** One more round of calls for such a repeat.

**Tests.** `TestR19_AParkedBackupThatLacksAChunkAnswersForNoRepeat`. It gives the first record a ref that leads nowhere.
