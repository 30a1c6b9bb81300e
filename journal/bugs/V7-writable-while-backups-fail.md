# V7: Status said that backups work while none could, or while dumps and images failed

Fixed.

**Found by** testers of the operator's tools and of storage (models).

**How it showed.** With a cell's state folders failed, `status` said `writable` and no backup was acknowledged. With five of twelve nodes down, a folder was saved, but every dump and image with unchanged chunks exited 5.

**Causes.** Status did not count who can write a mark. A stream inherited its parent's chunks unasked, and learnt only at its commit, with the bytes gone, that a site could not read them. The gateway took an image for a stream, so its client never tried without the parent.

**Fix.** At format level 3 each node reports whether it can write its mark, and the leader how many must. An image is told to try again, as a folder is. When an upload's parent is a stream, the gateway asks both sites about its chunks, and names the unreadable ones among those not to be inherited. Clients of 0.6.0 follow that too.

**What failed.** The first fix had a stream look up every chunk. The index could then name another copy than the parent's, which took an unchanged dump over its quota (`TestQ9_GivingUpSecondCopiesTakesNoSourceOverItsQuota`).

**Cost.** Such an upload begins one round later, which was not timed. A stream still exits 5 if chunks become unreadable after it has begun and stay so for five minutes, as the manual says. The next one is saved.

**Tests.** `TestStatusIsWritableOnlyWhileEnoughNodesCanMarkABackup` and `TestR19_AStreamAndAnImageSendAgainWhatTheirParentsHaveUnderRepair`.
