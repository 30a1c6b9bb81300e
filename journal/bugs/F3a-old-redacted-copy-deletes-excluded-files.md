# F3a: A rollback to a copy that 0.6.0 redacted deletes excluded files

Open.

**Found by** a tester of the fixes (a model). Release 0.6.0 has it too.

**How it showed.** Nodes of 0.6.0 redacted `patients/ann` from backups that excluded `./Scans [2026]/scanner-queue` or `./{live.db,scanner/tmp,planner}`. With `--delete`, the present client then removed the excluded files and exited 0. Copies that upgraded nodes make are right.

**Cause.** The first pattern matched by its own text, which the copy's `./Scans [2026]/*` does not. By reading, the second became `./*/*`, which misses `live.db`. `brokenBraces` in `api/coverage.go` knows only a stray comma and a `*` in braces.

**What to try.** No fix has been tried. The first kind shows by a whole `*` part beside a bracket, brace or backslash. The second leaves no sign but the `*`, so every old copy with such a part would have to be doubted.

**Test.** `TestKnownBug_F3a` asks the restore's scope about both patterns. It runs no node of 0.6.0.
