# I3a: A clone behind a local forwarder gets the other disk's bytes

Open. Release 0.6.0 has it too.

**Found by** a tester of [I3](I3-disk-no-longer-in-use.md)'s fix (a model).

**How it showed.** `qemu-nbd` was reached through `socat`. It served a disk, and then a clone with its own bitmap of the same name. The second backup exited 0 with the first disk's bytes.

**Cause.** `Origin.IsSeen` holds for any visible peer with at most one file that can store the bitmap, so also for a forwarder, which has none. The disk is then known only by that process or address.

**Fix.** None has been tried. The peer could be required to have an image of the export's size open. That must cover raw files and devices too, and only qcow2 files are looked at today.

**Test.** `TestKnownBug_I3a_ACloneBehindAForwarderGetsTheOtherDisksBytes`.
