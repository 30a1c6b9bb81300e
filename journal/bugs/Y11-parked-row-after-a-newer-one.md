# Y11: A parked backup was listed after another source's newer one

Fixed. It needs level 3.

**Found by** the recorded check (seed 13107).

**How it showed.** With one catalog cell, two minutes after clocks had been wrong, the listing of all sources was out of order. The test shows the same. That run itself was not repeated.

**Cause.** While a cell's orders are ahead of the date, parked backups get orders up to a million above the cell's. The first commit after the cut got the very next one.

**Fix.** That commit leaves the million free. It is known by a date 2 s from the last one's, or by following a parked one. An S3 object that came first left no such room, which was [F208](F208-object-left-no-room-for-parked.md).

**What failed.** The first fix went by run time, which stands still at a site that is down, and the recorded check showed the bug again.

**A tie.** One run in over a hundred of the property test had one source's own backups out of order (seed 28), and it did not repeat. Reading found a way: a parked backup whose order tied with the next one's was moved far back, before those that the other site was placing at that moment. It now stays beside the next one. That this was that run's cause is not proved.

**Cost.** The date may take twice as long to catch up with the orders.

**Tests.** `TestR24_AParkedBackupIsListedBeforeAnotherSourcesNewerOneAfterFastClocks`, `TestR24_ASiteThatHasRestartedLeavesRoomForWhatTheOtherParked` and `TestR24_AParkedBackupThatTiesWithTheNextStaysAtItsDate`.
