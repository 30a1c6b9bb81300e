# C80a: A file that keeps moving unwatched can be missed with exit 0

A known limit. Since 0.8.0, a backup that may have met it says so.

**Found by** the developer who fixed [C80](C80-file-eludes-second-look.md) (a model).

**How it shows.** A file must elude the walk and each of eight or nine looks, by moves of which the kernel tells no rename:

- On macOS and Windows, or by another client of a share.
- By a new link and an unlink, or into folders that are made during the last look.
- Among folders for which no watch is left. A backup takes at most half of `fs.inotify.max_user_watches`.

**Cause.** Each look then sees only changed folders, as it does where new files come and go.

**What was tried.** C80's watch is the attempt. Naming every tree that is neither at rest nor wholly watched would be a proof, but would give exit 7 each night for any live share or large file server. Following new names too would not tell a link from a temporary file.

**Why no fix exists.** Without a watch, a file that eludes every look gives the same listings as one that was deleted before the walk came to it, beside others that come and go.
So the only sound rule is exit 7 for every busy share, which would hide real failures.

**What 0.8.0 does.** A look that finds no changed folder proves that nothing is still moving. If there is no such look, the backup names one of the changing folders in a warning, and its JSON has `settled: false`. It still exits 0.
It says so on Linux too, where the watch has followed every rename, since the watch does not see a move by a link. The mark is not stored with the backup.

**Tests.** `TestC80a_*`, and `TestKnownBug_C80a_AFileKeepsMovingWithoutARenameThatCanBeWatched` for the limit.
