# TR2: A rollback missed an exclude in its destination

Fixed in 0.9.0. Released in 0.8.0, and left by the fix of CH1.

**Found by** a tester (a model), with `rollback-misses-an-exclude-in-its-destination`.

**How it showed.** With a doubled slash, a wildcard or a symlink in the destination's part of an exclude, a rollback destroyed the live files. It said "matched nothing" afterwards.

**Cause.** The destination was cut off the pattern as text.

**Fix.** The pattern is matched against the destination name by name, with and without symlinks (`source/readings.go`). A rollback refuses, before any change, one that can match under neither top.

**Cost.** A list of excludes for a whole machine is refused in a rollback of one folder. Under a top of `/` every pattern may be the source's, so none is refused: one that names the destination through a bind mount, or a wildcard for a symlink, still misses there.

**Tests.** `TestTR2_*` in `internal/client/restore`.

**Still open,** as a later tester showed on real processes: an exclude that passes through a symlink inside the destination, as in `/app/current/uploads`, spares nothing. `insideFolder` returns as soon as the pattern's text lies under the destination, and should also give the resolved path.
