# L39: Fast clocks ended a running backup whose parent was erased

Fixed. The cell times such a backup by its logged run time.

**Who found it.** A tester of the core. It came with the fix of [S12](S12-uploads-kept-erased-data.md).

**How it showed.** With the clocks ten years fast, a large backup exited 5 within 30 s of its parent's erasure. It should have had a quarter of the compaction deadline. No data was lost.

**Cause.** The leader compared its own wall clock with the erasure's date, which is the steadied one of both sites.

**Fix.** The leader logs in the upload that its parent is erased, and the cell's logged run time counts from there. No date is used.

**What would not do.** The first fix timed it on the leader's monotonic clock, and a new leader started from the erasure's date. An election under clocks that had jumped by between 42 hours and a year still ended the backup.
Counting afresh at each election would break the deadline for erased bytes.

**Tests.** `TestFastClocksEndNoUploadWhoseParentIsErased` fails without either fix, and `TestANewLeaderTimesAnErasedParentByRunTimeAlone` with the first.

**Cost.** A field in the catalog's touch, and one in the upload. The backup may be ended up to two minutes later than before, and time in which its cell is down does not count.
