# EX4: A dated backup was never compared, and counted as whole

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** In a history that came in with `--taken`, the policy locked a dump that had been cut off, and expired that day's whole one. It also expired the only dated backup that could read some file.

**Cause.** Such a backup has no marks, and the planner took no mark for whole.

**Fix.** The planner weighs each dated backup against its neighbours by date, and keeps and locks what it would with or without those marks. A dated backup is a [witness](../expiry-by-witness.md) only for another, and only once their trees have been compared. Both hold in whatever order they were saved, and for stored ones.

**Cost.** Each dated backup is compared once as it expires. The cut-off dump keeps its place and its lock beside the whole one, since the data may really have been that small. Listings show no mark on it.

**Tests.** The `TestEX4_` tests in `node/tests/witness`, at levels 4 and 5, and in `formats/policy`.
