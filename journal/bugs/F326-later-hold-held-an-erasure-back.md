# F326: A hold that old machines take alone holds an earlier erasure back

A known limit. No fix is safe.

**Found by** a tester (a model), under random faults and then with a script.

**How it shows.** A backup is erased. One site goes back to images of whole machines, cannot reach the other, and takes a hold on the source. When they meet, it holds the erasure back: it serves nothing of the backup, but keeps the key. `status` advises `reinstate`, after which the backup restores until the hold is released and it is erased again.

**Cause.** The last guard takes any lone hold for one that the erasure has missed.

**Why no site can tell.** Start east twice from one image. In one life it takes the hold alone, and in the other it erases with west. Then let the first meet west. Whichever life came first, both sites have the same logs and marks, but for their dates. If the hold came first, the backup must be kept.

**What was tried.** The guard passed over lone holds that are dated after the erasure. That passed the test of this bug. It also let the erasure pass an earlier hold when the erasing sites' clocks were an hour slow, as they can be after an image. That loses a held backup, so it was dropped.
Passing over holds that a cell takes before it has met its twin was not built. It would pass over the hold in both orders.

**Tests.** `TestKnownBug_F326_ALoneHoldOnOldMachinesHoldsBackAnEarlierErasure`. `TestF326_ALoneHoldHoldsBackTheErasureOfAHistoryThatHadLostIt` has the other order.

**Checked again for 0.8.0.** The argument needs only that a site cannot tell an image from its own disks, and that clocks may be wrong by more than the two lives lie apart. A third place would not help: a hold that is taken alone must not wait for one. The erased backup is served to nobody meanwhile, so promise 3 stands, and only the key's destruction waits for an officer.
