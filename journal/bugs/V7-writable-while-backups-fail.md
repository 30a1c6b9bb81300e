# V7: Status said that backups work while none could, or while dumps and images failed

Fixed.

**Found by** testers of the operator's tools and of storage (models).

**How it showed.** With a cell's state folders failed, `status` said `writable` and no backup was acknowledged. With five of twelve nodes down, a folder was saved, but every dump and image with unchanged chunks exited 5.

**Causes.** Status did not count who can write a mark. A stream inherited its parent's chunks unasked, and learnt only at its commit, with the bytes gone, that a site could not read them. The gateway took an image for a stream, so its client never tried without the parent.

**Fix.** At format level 3 each node reports whether it can write its mark, and the leader how many must. A stream looks up every chunk. An image is told to try again, as a folder is.

Asking about the parent's chunks once, at the start, was rejected: a dump can run for hours, and would still fail if the outage began a second later.

**Cost.** An unchanged stream now sends the ID of each chunk and costs an index lookup for it. A chunk that the index has lost is stored again. Neither was timed.

**Tests.** `TestStatusIsWritableOnlyWhileEnoughNodesCanMarkABackup` and `TestR19_AStreamAndAnImageSendAgainWhatTheirParentsHaveUnderRepair`.
