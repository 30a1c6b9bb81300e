# A refill crawled while its twin was busy

Fixed. 0.7.0 has it.

**Found by** the short history of faults, which failed once in a full suite with a wait of 218 s for health.

**How it showed.** An emptied cell copied from its twin at 4 KiB a round trip, on a link with room to spare. Nothing was lost, but the data had one copy for longer. `status` could also say "0 of N" until the end.

**Cause.** Calls that waited for the twin's processors were taken for a queue on the link.

**Fix.** The refill [pauses now and then](../refill-over-a-thin-link.md#jitter-was-taken-for-a-queue) to measure the delays that are not its own.

**Test.** `TestARefillIsNotThrottledByJitter`.
