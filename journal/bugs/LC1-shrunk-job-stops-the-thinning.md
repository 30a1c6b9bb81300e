# LC1: One shrunk job stops the thinning of its source

Open. Released in 0.8.0. It costs only space.

**Found by** [the model of the last copy](../last-copy-model.md), and repeated on real processes.

**How it shows.** Two jobs take turns on a source, and one of them shrinks for good. With `--keep-all 1s`, 22 of 22 backups were left, and 2 without the shrinking. `policy preview` gives each 30 days from its own date. The jobs may be named or not, and may save different streams or paths. No backup need be marked as shrunk, if one job sees a loss that only another job had saved. A source with one job is thinned as it should be.

**Cause.** Not known, since the model's author has not read the planner. From outside, each shrunk backup seems to spare whatever its source saved just before it.

**Test.** `TestKnownBug_LC1_AShrunkJobStopsTheThinningOfItsSource`. With the fix, delete `meetsLC1` in `node/tests/lastcopy`.
