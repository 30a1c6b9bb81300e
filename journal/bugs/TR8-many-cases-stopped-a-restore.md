# TR8: Many cases stopped a restore without them

Fixed in 0.9.0. It came with the fix of CH6, and was never released.

**Found by** a tester (a model), with `many-cases-stop-a-restore-without-them`.

**How it showed.** With 200 cases on a backup of 240,000 files, `restore --without-cases` failed after 20 seconds, each time.

**Cause.** Each case read the whole tree twice for its lookalikes, and all shared one time limit.

**Fix.** One reading picks the entries with any case's last name or fingerprint, and each case searches only those (`cases/finder.go`).

**Cost.** A node holds up to 131,072 entries for such a request. If more concern the cases, each reads the tree by itself as before.

**Tests.** `TestTR8_*` in `internal/node/cases` and `internal/node/tests/findings`.
