# Y11: A parked backup was listed after another source's newer one

Fixed. It needs level 3.

**Found by** the recorded check (seed 13107).

**How it showed.** With one catalog cell, two minutes after clocks had been wrong, the listing of all sources was out of order. The test shows the same. That run itself was not repeated.

**Cause.** While a cell's orders are ahead of the date, parked backups get orders up to a million above the cell's. The first commit after the cut got the very next one.

**Fix.** That commit leaves the million free. It is known by a pause of 4 s since the last, or by following a parked one. An S3 object that comes first leaves no such room.

**Cost.** The date may take a third longer to catch up with the orders.

**Tests.** `TestR24_AParkedBackupIsListedBeforeAnotherSourcesNewerOneAfterFastClocks`.
