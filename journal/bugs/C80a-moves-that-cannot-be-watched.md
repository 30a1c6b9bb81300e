# C80a: A file that keeps moving unwatched can be missed with exit 0

Open.

**Found by** the developer who fixed [C80](C80-file-eludes-second-look.md) (a model).

**How it shows.** A file must elude the walk and each of eight or nine looks, by moves of which the kernel tells no rename:

- On macOS and Windows, or by another client of a share.
- By a new link and an unlink, or into folders that are made during the last look.
- Among folders for which no watch is left. A backup takes at most half of `fs.inotify.max_user_watches`.

**Cause.** Each look then sees only changed folders, as it does where new files come and go.

**What was tried.** C80's watch is the attempt. Naming every tree that is neither at rest nor wholly watched would be a proof, but would give exit 7 each night for any live share or large file server. Following new names too would not tell a link from a temporary file.

**Test.** `TestKnownBug_C80a_AFileKeepsMovingWithoutARenameThatCanBeWatched`.
