# LI7: A start after a merge could read the whole index

Fixed in 0.9.0.

**Found by** a tester who read how the libraries are used (a model), and who wrote the test. It has not been shown on real nodes.

**Cause.** `backOff` replaced Pebble's `CompactionEnd` listener, which wakes the job that saves the index's filter. So no filter was saved after a merge until the next flush.

**Fix.** It adds its listeners beside the others, with Pebble's `AddEventListener`.

**Test.** `TestLI7_AStartAfterARushAndAQuietHourReadsNoTable`.

**Cost.** The filter is written after merges, as was meant.
