# C89: A missing mount of one file went unnoticed

Fixed. It is named with exit 7, as that of a folder is.

**How it showed.** Found by a tester of the client. A file that had been bind-mounted at the last backup was not any more. Its empty placeholder was saved with exit 0.

**Cause.** Only folders, and named paths, were recorded as mounts.

**Fix.** `Review.Add` records a mounted file too.

**Test.** `TestR17_AMissingMountOfOneFileIsNamed`.

**Cost.** Such a mount that is gone for good needs one backup with `--allow-empty`.
