# F142: A recovery went live early once a failover's history file had expired

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** The base backup was from before a failover, and the old timeline and `00000002.history` had expired. A recovery of all that was archived went live with 100 of 3,120 rows.

**Cause.** `wal-fetch` knew a later timeline only by its history file, which is the first of its files to expire.

**Fix.** Segments of a later timeline without a history file are a gap if they start past the missing segment, and otherwise a branch. That holds without `--all` too, since nothing shows why that timeline began.

**Cost.** A recovery also stops for an abandoned timeline whose history file alone was erased. `--end-at-branch` passes it.

**Test.** `TestF142_ALaterTimelineCountsThoughItsHistoryHasExpired`.
