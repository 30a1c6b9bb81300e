# I2: The QEMU recipe saved zeros for data, and could kill the machine

Fixed.

**Found by** a tester who went by public reports on other tools (a model).

**How it showed.** On QEMU 7.2, a range that the guest zeroed during the backup was saved as zeros, with exit 0. With an I/O thread, QEMU aborted.

**Cause.** QEMU's `snapshot-access` node answers from the live disk if a request starts in a cluster that it has set aside, and ends in one that it has not. The client believed the reports of zeros.

**Fix.** Each range that an export reports as zero is read, unless the bitmap calls it clean and the parent has a hole there. No read crosses a multiple of 64 KiB, the least size of those clusters.
That is in the client, so it mends copies of the old recipe too. The origin's digests have changed, so no backup builds on an image of 0.6.0. The recipe refuses a machine that has an I/O thread.

**A wrong guess.** The report said that the export reads the right bytes, so the first fix only read the zeros. The new test still failed. QEMU makes its sparse replies from the same wrong reports, and `nbdcopy` had been right only because its requests happened to lie inside the zeroed range.

**Cost.** A full read of an export takes one request for each 64 KiB of the whole disk, used or not. In one run on four cores, a nearly empty disk of 20 GiB took 11 s, where 0.6.0 took 0.07 s. `read_bytes` does not count the zeros. Machines with I/O threads are refused on any QEMU, since only 7.2 was at hand.

**Tests.** `TestI2_TheRecipeSavesWhatTheMachineZeroesMeanwhile` and `TestI2_TheRecipeLeavesAMachineWithAnIOThreadAlive` run the printed recipe.
In a trial of 40 nights under 39,640 random writes, 40% of them zeroings, each image matched one moment of the disk.
