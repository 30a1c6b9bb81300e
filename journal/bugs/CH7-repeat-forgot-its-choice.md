# CH7: A repeat forgot what the first run chose, or believed a drill

Fixed in 0.9.0. Released in 0.7.0 and 0.8.0.

**Found by** a tester (a model), with `recover-only-takes-a-newer-backup-than-the-plan`, `drill-passes-for-another-clusters-recovery` and `half-placed-restore-of-latest-cannot-resume`.

**How it showed.** `recover --only` restored a blank backup that was saved after the plan had chosen. A drill against another cluster made the real recovery exit 0 with the drill's files.
A `restore latest` that was killed among its renames said "not empty" for good, once a newer backup was saved.

**Causes.** Each part of a plan has its own journal, and took over only what had come back. Journals told each other of finished steps, whatever their clusters. `latest` was chosen afresh.

**Fix.** A part takes over the choices of any unfinished part of the same plan and cluster, with their horizons (`recovery/parts.go`). A journal of another cluster hears only that a place is in use.
If a stopped restore is in the way of `latest`, and the same flags chose its backup at that backup's date, the command says so and resumes it.

To resume any hidden folder was not chosen: a week-old one with nothing in place would then give old files where the newest can be had.

**Cost.** `--only` needs `--restart` to take a newer backup while the plan is unfinished. After a drill into the same folder, the real recovery needs `--restart --only`.

**Tests.** `TestCH7_*` in `internal/node/tests/findings` and `cmd/lockvault`.
