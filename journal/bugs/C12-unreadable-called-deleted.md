# C12: Files that could not be read were called deleted

Fixed. A file counts as deleted only once its folder no longer lists it.

**Who found it.** The review of 0.4.0.

**How it showed.** On a read-only ext4 with a damaged folder index, 220 of 382 files were "vanished", with exit 0, every night. A share that cannot spell a name gives the same error.

**Cause.** Every `ENOENT` was taken for a deletion, even from a read.

**Fix.** After the walk, each folder in which something vanished is listed again. A name that is gone was deleted, and so was one whose file has been made anew since the backup began. Any other is
unreadable, as are all of them if the folder cannot be listed: exit 7, and a rollback spares them. A name that is listed and not found gets eight looks, so that a lock file which comes and goes is not named.

**Test.** `TestR17_AFileCountsAsDeletedOnlyOnceItsFolderLacksIt`, which fails without the fix.

**Cost.** None on a quiet night. The paths that vanished stay in memory until the end, and their notes come then.

**Attacked.** By reading, and by the seeded runs on a source that keeps changing. It held.
