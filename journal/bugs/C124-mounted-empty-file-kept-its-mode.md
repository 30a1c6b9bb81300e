# C124: An empty file that was still mounted kept a changed mode, with exit 0

Fixed. It is named, with exit 1, like any other mounted file that differs from the backup.

**How it showed.** Found by a tester of the fix of C99. An empty file was bind-mounted and backed up, and its mode was then changed. `restore --overwrite` left the new mode, and exited 0. Before the fix of [C99](C99-real-folder-took-a-masks-mode.md), which caused this, it exited 1.

**Cause.** That fix keeps an empty file where the backup has an empty mount. It did not ask whether the file is a mount now.

**Fix.** `findPresent` in `restore/survey.go` keeps it only if it is not.

**Test.** `TestAnEmptyFileThatIsStillMountedIsNamedIfItsModeHasChanged`, which needs root.

**Cost.** A rollback inside a sandbox exits 1 if an empty mounted file has other metadata than the saved one, as it did before that fix.
