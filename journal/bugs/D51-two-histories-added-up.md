# D51: Given-up disks and an old copy of the present history passed the marks together

Fixed. Counts are never compared after records of two eras have been put together.

Found by a tester of the fix of [D47](D47-given-up-history-passed-the-marks.md).

**How it showed.** As in D47, but one node of the new west had missed the erasure, and was the only one there to start. East's mislaid disks then restored the erased backup.

**Cause.** East copied that node's records, and took its era. The erasures of the history that was given up then made up, in the count, for the one that both lacked.
It worked the other way round too: an old copy of the present history passed once it had copied from the mislaid disks.

**Fix.** A log joins its twin's era only once it is current. And it copies from a log of an earlier era that is not current only if it reaches the marks by itself.

**Test.** `TestR16_AHistoryThatWasGivenUpAndAnOldCopyOfTheNextDoNotAddUp`, with one node of either site and with both whole. All three fail without the fix.

**Cost.** Disks that were given up stay closed until their twin has a leader. Single nodes of it no longer open them.

**What was rejected.** Counting erasures on from the old marks, as packs are. The two histories together would still count more than the present one.
