# TA4: A new symlink made a `!` pattern delete excluded files

Fixed in 0.9.0.

**Found by** a tester (a model), with `new-symlink-takes-back-an-exclude`.

**How it showed.** With `*.log` and `!./jobs/*/*.log`, a new `jobs/x -> ../audit` had the new log in `audit` deleted, with exit 0. No release had this.

**Cause.** Doubted symlinks were checked only against the paths of the backup, and the log was not among them.

**Fix.** A `!` pattern does not follow a doubted symlink.

**Cost.** What such a pattern would take back stays excluded.

**Tests.** `TestTA4_*` in `internal/client/restore`.
