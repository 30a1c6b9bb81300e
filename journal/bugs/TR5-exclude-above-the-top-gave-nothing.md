# TR5: A restore with the backup's own exclude gave nothing

Fixed in 0.9.0. It came with the fix of CH1, and was never released.

**Found by** a tester (a model), with `restore-with-the-backups-exclude-gives-nothing`.

**How it showed.** `restore --exclude /mnt` of a backup of `/mnt/data` restored no file, and exited 0.

**Cause.** To protect a rollback, a pattern for the top or a folder above it left everything out, in any restore.

**Fix.** That reading is gone. A plain restore names the pattern as unmatched, and a rollback refuses it, by the rule of [TR2](TR2-rollback-missed-an-exclude.md).

**Cost.** None.

**Tests.** `TestTR5_*` in `internal/client/restore`. It replaces the row of `TestCH1_AnAbsoluteExcludeMatchesUnderAnyTop` that demanded the old reading, and takes the same patterns.
