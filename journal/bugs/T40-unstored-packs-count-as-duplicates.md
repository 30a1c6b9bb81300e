# T40: `status` counts duplicates that the site does not store

Fixed in 0.6.0: see [N18](N18-reports-misled.md). The rest of this page describes 0.5.0.

**Who found it.** A tester of the core.

**How it shows.** Backups ran while three nodes of a cell were down. Healthy again, the site had 1,274 chunks and 1,620 `duplicate_chunks`, and no second copy on its disks. About 15 seconds later the count was 0.

**Cause.** A pack's chunks enter the index before the pack is registered. The index counts each further entry of a chunk, and drops those of a pack that never came only once its grace is over.

**Weighed, and not built.** Within the grace the index cannot tell a failed pack from a slow one, and to drop a slow one's entries would have its chunks stored twice.
To leave recent entries out of the count hides real duplicates just after the backups that made them. To ask the directory makes each node's report wait for other cells.

**Test.** `TestAPackThatWasNeverStoredAddsNoDuplicates`.
