# TP8: A smaller job's cut-off dump expired its last whole one

Fixed in 0.9.0. Released in 0.8.0.

**Found by** a tester (a model), on the unchanged programs.

**How it showed.** Three named jobs dumped 1 MB, 30 kB and 400 kB to one path. A dump of 20 kB replaced the one of 400 kB.

**Cause.** The smaller jobs' backups are all marked as shrunk from the largest job's, so the marks did not tell a whole dump from a cut one.

**Fix.** Where jobs share a line, the planner also weighs each against its own last full-sized backup (`policy/sizes.go`). A first fix did so only for a job whose every backup had the mark. One unmarked backup, such as the line's first, was enough to bring the bug back.

**Cost.** A smaller job's first dump of a period may be locked beside a later one without the mark. A job under half the size of a marked one just before it still counts as suspect each time, so such a source keeps most backups for 30 days.

**Tests.** `TestTP8_…` in `formats/policy`.
