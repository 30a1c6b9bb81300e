# TR6: A repeated rollback kept a case's files

Fixed in 0.9.0. Released in 0.8.0, and left by the fix of CH6.

**Found by** a tester (a model), with `repeated-rollback-without-cases-keeps-the-files`.

**How it showed.** A plan with `overwrite: true` was interrupted after it had put a case's files back. The repeat with `--without-cases` exited 0, and they were there.

**Cause.** A rollback spares such files, and nothing told those that were there from those that a try had brought.

**Fix.** A try without the flag says so in its journal before it overwrites anything. A repeat with the flag then looks for the files, and fails until they are removed.

**Cost.** One more sync for each overwritten source. The repeat also fails for files that were there before. `--restart` forgets the record, and a try by 0.8.0 leaves none.

**Tests.** `TestTR6_*` in `internal/node/tests/findings`.
