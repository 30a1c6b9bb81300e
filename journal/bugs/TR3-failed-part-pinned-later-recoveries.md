# TR3: A failed `--only` pinned later recoveries to an old backup

Fixed in 0.9.0. It came with the fix of CH7, and was never released.

**Found by** a tester (a model), with `failed-only-pins-later-recoveries-to-an-old-backup`.

**How it showed.** After one failed `recover --only web2`, every run of the plan gave web2 that old backup for three days, even after `--restart`.

**Cause.** A recovery took over the choices of any other part's journal, and nothing ended those.

**Fix.** A whole plan that finishes, and any `--restart`, marks the other parts' choices for its sources as superseded. To delete those journals would forget which sources are back and may be in use.

**Cost.** The first run of the whole plan after the failed part still keeps to its choice, unless it has `--restart`.

**Tests.** `TestTR3_*` in `internal/node/tests/findings`.
