# I3a: A clone behind a local forwarder gets the other disk's bytes

Fixed. Release 0.6.0 has it too.

**Found by** a tester of [I3](I3-disk-no-longer-in-use.md)'s fix (a model).

**How it showed.** `qemu-nbd` was reached through `socat`. It served a disk, and then a clone with its own bitmap of the same name. The second backup exited 0 with the first disk's bytes.

**Cause.** `Origin.IsSeen` held for any visible peer with at most one file that can store the bitmap, so also for a forwarder, which has none. The disk was then known only by that process or address.

**Fix.** A peer is in sight only if it has a qcow2 image, a raw file or a device of the export's size open. Any other needs the parent's ID in the bitmap's name, or `--trust-bitmap`.

**Cost.** That also holds for a local QEMU whose disk is on Ceph, or in another format such as VMDK. Nothing tells it from a forwarder, and QEMU can be one itself.

**Test.** `TestI3a_ACloneBehindAForwarderGetsItsOwnBytes`.
