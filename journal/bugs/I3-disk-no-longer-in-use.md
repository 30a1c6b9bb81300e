# I3: The QEMU recipe saved a disk that the machine had left

Fixed. Outside the recipe, 0.7.0 still took a clone that was copied over the disk's file in place for the disk. That is [N37](N37-bitmap-of-a-clone.md), which 0.8.0 fixed.

**Found by** a tester who went by public reports on other tools (a model).

**How it showed.** After an external snapshot or a move to other storage, each night saved the abandoned file as `latest`.

**Cause.** The recipe exported the node `disk0`, whether or not the guest wrote to it.

**Fix.** It demands that a device sits on that node, before it changes anything and again after its moment. It also refuses a machine that has migrated away.

**Clones ([N37](N37-bitmap-of-a-clone.md)).** A bitmap was trusted whenever the server's address or process was the same. A server whose files cannot be seen, or that has several which could hold the bitmap,
now needs the parent's ID in the bitmap's name, or `--trust-bitmap`. Otherwise everything is read.

To demand that of every bitmap would close the last case too. It was not done, since `--dirty-bitmap` is promised to take any name, and every script around `qemu-nbd` would read whole disks each night.
A copy in place keeps the path, the inode and the birth time, and no other cheap proof was found.

**Cost.** Users of a remote server must rename their bitmaps or give the flag.

**Tests.** `TestI3_TheRecipeRefusesADiskThatTheMachineHasLeft`, `TestI3_ABitmapThatMayBeAClonesNeedsTheIDInItsName`, and for what is open `TestKnownBug_N37ACloneThatIsCopiedInPlaceGetsTheOtherDisksBytes`.
