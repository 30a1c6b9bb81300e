# LC1a: A job is marked as shrunk from another job of its path

Open. Released in 0.8.0. It costs only space.

**Found by** [the model of the last copy](../last-copy-model.md), once it no longer excused [LC1](LC1-shrunk-job-stopped-the-thinning.md). Of seeds 0 to 6, only seed 4 fails for it. It was not repeated on real processes.

**How it shows.** Two named jobs save one path or a `FromFS` tree, and one is under half the other's size. Its last unmarked backup and its first marked one stay for 30 days, though nothing was lost.
With a third job that is smaller still, most of the source's backups stay: see [TP8](TP8-smaller-jobs-cut-dump-expired-its-whole-one.md).

**Cause.** Such jobs are one line, and the mark goes by the line. The planner also weighs each job by itself, but keeps what either view keeps.

**What is left to try.** Take the baseline from the job's own last backup at the commit. To ignore the mark in the planner would be simpler, but a renamed job's first cut-off dump has nothing else to show its loss.

**Test.** `TestKnownBug_LC1a_…` in `node/tests/lastcopy`.
