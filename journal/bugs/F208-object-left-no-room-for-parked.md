# F208: A parked backup was listed after a newer S3 object

Fixed. It needs level 3. It is what [Y11](Y11-parked-row-after-a-newer-one.md) left.

**Found by** a developer (a model), by reading.

**How it showed.** After fast clocks, an object was the first commit after a cut, and got a lower order than the backups that had been parked.

**Cause.** Only tracked records left room, and an object's is not one.

**Fix.** An object's commit shows its level by naming its waivers, and leaves the same room.

**Cost.** As in Y11.

**Tests.** `TestR24_AnObjectThatComesFirstAfterACutLeavesRoomForWhatWasParked`.
