# I6: An image or a stream was saved torn, with exit 0

Fixed.

**Found by** testers of the client and of images (models).

**How it showed.** A backup held a later write without an earlier one. The file was written through a memory map, or the device had its statistics off, or was a partition written through its disk.

**Cause.** Images and standard input went by size and time alone, and devices by the kernel's counters.

**Fix.** A file is read a second time unless it is local, has no writer, and its stamps are sure to move and have not. A block device is always read twice, on standard input too.
To tell when counters can be trusted would need a walk through partitions, device maps and loop files, and would still miss another machine's writes.

**Cost.** A device takes two readings, and so does a file that somebody has open for writing, that another user owns, or that lies on a share or in memory.

**What two readings cannot see.** A direct write that stays paused through both leaves them equal. The backup then holds what the file held all that while, as after a power cut.

**Tests.** `TestI6_AWriteThroughAMapFailsAnImageAndAStream` and `TestI6_AWriteThatADevicesCountersMissFailsAnImageAndAStream`.
