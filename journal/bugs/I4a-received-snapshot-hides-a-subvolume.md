# I4a: A received btrfs snapshot is saved without a nested subvolume, and nothing is said

Open.

**Found by** a tester of the fix of [I4](I4-subvolume-saved-as-empty.md) (a model). Release 0.6.0 has it too.

**How it showed.** `/srv` had the subvolume `db`. A snapshot of it went through `btrfs send` and `btrfs receive`, and the copy was saved `--as /srv` on the same machine. The backup lacked `db` and exited 0. That of the snapshot itself names `db` and exits 7.

**Cause.** A snapshot has an empty stub for each nested subvolume, but a received copy has none. `lackedBySnapshot` judges only the entries that the snapshot lists.

**Fixes left to try.** None has been tried yet. The backup could ask the live path for its subvolumes, and name each that the snapshot lacks.

**What to do.** Save the snapshot itself instead of a received copy. Find the nested subvolumes with `btrfs subvolume list -o PATH`, and back up each by itself.

**Test.** `TestKnownBug_I4a_AReceivedSnapshotHidesASubvolume`, which needs root.
