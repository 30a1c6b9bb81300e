# T1: A test of cleanup failed on busy cores

Fixed. The test was at fault, and now finishes a cycle before it erases.

**Who found it.** The review of 0.4.0.

**How it showed.** `TestErasedChunksLeaveLivePacksWithNoOperator` failed in 11 of 73 runs on two busy cores, each time after three minutes.

**Cause.** If the first cycle fell inside the first backup, it condemned chunks of which the second backup rescued a part. The erased half
was then reclaimed in two waves. The second wave was under a third of each file, so it was overwritten with zeros and not cut out, as
[storage.md](../../docs/storage.md) says. The erased bytes were gone, but `disk_bytes` stayed 1.2 MB above the test's goal.

**Fix.** The test runs `gc --wait` before the erasure, so that all of the erased half is condemned by one cycle. Its limits, its data and its
faults are unchanged, and no operator acts after the erasure.

**Test.** The same one. With the change it passed 66 of 66 runs on two busy cores, where the fault was found.

**Cost.** None.
