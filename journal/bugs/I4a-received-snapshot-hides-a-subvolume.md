# I4a: A received btrfs snapshot is saved without a nested subvolume, and nothing is said

Fixed.

**Found by** a tester of the fix of [I4](I4-subvolume-saved-as-empty.md) (a model). Release 0.6.0 has it too.

**How it showed.** `/srv` had the subvolume `db`. A snapshot of it went through `btrfs send` and `btrfs receive`, and the copy was saved `--as /srv` on the same machine. The backup lacked `db` and exited 0. That of the snapshot itself names `db` and exits 7.

**Cause.** A snapshot has an empty stub for each nested subvolume, but a received copy has none. `lackedBySnapshot` judges only the entries that the snapshot lists.

**Fix.** If the snapshot and the live path are both on btrfs, and the one was not made directly from the other, each folder is compared with its live twin.
A subvolume or a mount that only the live folder has is named, unless the subvolume is younger than the copy, or is a read-only snapshot of the live one. Patterns and `--one-file-system` apply as they do to stubs.

That first passed over a subvolume if a folder above it had been renamed since the snapshot. So each live folder that the copy lacks is now searched to its bottom, and what is found is named by its present path.

On a machine without the live path nothing can tell: `btrfs send` writes nothing at all of a nested subvolume.

**Cost.** One more listing for each live folder of such a copy. A subvolume that was made between the snapshot and its receipt is named too.

**Test.** `TestI4a_TheSubvolumesThatAReceivedSnapshotLacksAreNamed` and `TestI4a_ASubvolumeIsNamedThoughAFolderAboveItHasBeenRenamed`, which need root.
