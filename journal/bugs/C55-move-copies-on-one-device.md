# C55: A file that moved on an overlay or between bind mounts was missed

Fixed. Such a file or folder is named, with exit 7.

**How it showed.** Found by a tester of the clients. `mv` from ahead of the walk to behind it lost the file with exit 0, in a container and between two named bind mounts of one disk.

**Cause.** Both moves make a new file, and the fix of [C21](C21-move-between-mounts.md) expected that only between devices, or under a bind mount that the walk had crossed into.

**Fix.** The rule of C21 now holds between any two mounts, also one that is bound on itself, and within an overlay or into a folder with a project quota or a key. Three more ways past it are closed: the folder that the file left may be gone, the copy may get the inode of a deleted file, and another file may have its size and time.

**Failed attempt.** Applying the rule everywhere names that file too. It also gives exit 7 for any file that is copied in with its old time while a later folder changes, so a busy disk's backups would never be complete.

**Containers.** `mv` between two volumes of a container copies, though they are one mount to the backup. A first fix read the mounts of every process. That missed a container that had ended by then, and gave false alarms in the folders that systemd binds for a service, so it is gone.

Such a move leaves what a copy from outside and an unrelated deletion leave. So a backup now takes a census: it lists the tree once before its walk. A new file is named if it has the size and time of one that the census had, and that the walk did not meet in its place. A move during the census is over before the walk. A census of names alone would be cheaper, but would miss a move that renames.

**A mistake in that fix.** Size and time alone gave exit 7 every night where jobs copy a template and delete it again. A tester of the fixes (a model) showed that. The copy must now be born before the walk found the original gone. It must also lie in another folder, and if the original's folder has gone too, outside the nearest one that has stayed.

**Tests.** `TestC55_CopiesOfATemplateThatComeAndGoAreNoMoves`, `TestR17_AFileThatAMoveCopiesOnOneDeviceIsSavedOrNamed`, `TestC55_AFileThatAContainerMovesBetweenItsVolumesIsNamed` and `TestC55_AFileThatIsMovedBetweenMountsThatAreOneHereIsNamed`.

**Cost.** Every tree but a snapshot is listed twice, and the client keeps 24 more bytes for each entry, and each folder's path. An unchanged backup of 100,000 files took 1.8 to 2.1 s against 1.3 to 1.8 s, in four alternate runs on a shared machine. Between mounts, a file that is copied in with its old time gives exit 7, if another folder has changed and is listed later.
