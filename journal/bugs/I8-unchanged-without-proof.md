# I8: Files counted as unchanged, or as found, without proof

Partly fixed. A file that keeps moving where its renames cannot be watched can still be missed with exit 0 ([C80a](C80a-moves-that-cannot-be-watched.md)).

**Found by** a tester of the known limits (a model), by reading.

**How it showed.** A file whose blocks were written while its ext4 volume was unmounted kept its old bytes for up to 30 backups ([N34a](N34a-edit-of-an-unmounted-disk.md)).
A backup whose searches for moved files never came to rest exited 0 ([C80](C80-file-eludes-second-look.md)).

**Cause.** Both were trades for speed or quiet, and had been listed as limits.

**Fix.** ext4's proof of a clean restart is used only with `--trust-restarts`, and 0.8.0 [removed it](../trusting-restarts.md). btrfs keeps its own: its checksums make such a write an error to read, and not new content. Files without checksums are the exception ([F143](F143-btrfs-file-without-checksums.md)).

If some folder changes during each of the eight searches, those that changed during the last are named, with exit 7. Only the search itself counts, and not the look at every folder's time before it.
That look takes seconds on a large tree, so one busy cache could have made each backup incomplete.

**Cost.** The first backup after each restart reads all of an ext4 volume: 90 files of 90 in the test, where the flag reads at most 9. A folder in which files came and went without pause gave exit 7 in 6 of 12 backups. At 10 or 100 files a second, none of 24 did.

**Tests.** `TestI8_AnEditOfAnUnmountedDiskIsSavedAtOnce` and `TestI8_AFolderThatChangesDuringEverySearchIsNamed`.
