# TA3: A rollback destroyed excluded files behind a lost symlink with a roundabout target

Fixed in part in 0.9.0.

**Found by** a tester (a model), with `lost-symlink-by-another-path`.

**How it showed.** The destination had lost `current`, whose target named the destination through another symlink, or had `..` after one. `--exclude current/up` spared nothing, with exit 0.

**Cause.** A saved symlink's target was judged by its text alone.

**Fix.** The target of a lost symlink is also followed on the disk, if it leaves the top or has `..`.

**Still open.** `..` after a second lost symlink is still taken by its text, and the path that the text gives is spared too. `TestKnownBug_TA3_*` shows the first.

**Tests.** `TestTA3_*` in `internal/client/restore`.
