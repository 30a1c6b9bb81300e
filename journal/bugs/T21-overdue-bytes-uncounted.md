# T21: `ErasedBytesOverdue` could not fire while cleanup was stalled

Fixed. The age of dead bytes counts from the oldest erasure that has yet to be through its two cycles.

**Who found it.** A tester of the operator's tools.

**How it showed.** With a cell down, an erased backup's bytes were still on the running nodes long after the receipt's date. `oldest_dead_byte_age_seconds` was 0, so `status` and the dashboard said that there were none, and no critical alert fired.

**Cause.** The figure counted only from the moment that a cycle reclaimed a chunk.

**Fix.** The catalog already counts the epochs that have followed each recent removal. `cleanup/owed.go` finds from that the oldest erasure or redaction that two finished cycles do not cover, and the cell reports its age.
Such an erasure also starts cycles, or one that freed nothing would count for ever. No format changed.

**Tests.** `TestErasedBytesAgeFromTheErasureWhileCleanupIsStalled` fails without the fix. `TestAnErasureThatFreesNothingStopsCounting` guards the other side.

**Cost.** The figure is above 0 for a while after every erasure, even one whose chunks are all shared, and that one costs a second cycle.
Once the chunks are reclaimed the figure counts from then, so after a stall it is too low until compaction, a quarter of the deadline later at most.
