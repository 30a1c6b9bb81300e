# L39: Fast clocks ended a running backup whose parent was erased

Fixed. The leader times such a backup by its own run time.

**Who found it.** A tester of the core. It came with the fix of [S12](bug-S12-uploads-kept-erased-data.md).

**How it showed.** With the clocks ten years fast, a large backup exited 5 within 30 s of its parent's erasure. It should have had a quarter of the compaction deadline. No data was lost.

**Cause.** The leader compared its own wall clock with the erasure's date, which is the steadied one of both sites.

**Fix.** It notes when it first sees the parent erased, on its monotonic clock. For an erasure from before its term it starts from the date that both sites agree on, so that elections do not put off the deadline.

**Not covered.** A new leader, while both sites' clocks have jumped ahead by between 42 hours and a year since the erasure, still ends the backup early. Counting afresh at each election would break the deadline for erased bytes.

**Test.** `TestFastClocksEndNoUploadWhoseParentIsErased`, which fails without the fix.

**Cost.** None.
