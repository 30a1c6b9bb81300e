# C55: A file that moved on an overlay or between bind mounts was missed

Partly fixed. Such a file or folder is named, with exit 7, unless it was moved between mounts of which the backup can see no trace.

**How it showed.** Found by a tester of the clients. `mv` from ahead of the walk to behind it lost the file with exit 0, in a container and between two named bind mounts of one disk.

**Cause.** Both moves make a new file, and the fix of [C21](C21-move-between-mounts.md) expected that only between devices, or under a bind mount that the walk had crossed into.

**Fix.** The rule of C21 now holds between any two mounts, also one that is bound on itself, and within an overlay or into a folder with a project quota or a key. Three more ways past it are closed: the folder that the file left may be gone, the copy may get the inode of a deleted file, and another file may have its size and time.

**Failed attempt.** Applying the rule everywhere names that file too. It also gives exit 7 for any file that is copied in with its old time while a later folder changes, so a busy disk's backups would never be complete.

**Containers.** `mv` between two volumes of a container copies, though they are one mount to the backup. Once a folder has changed, the backup now reads the mounts of every process, and a move into any folder that one of them has mounted counts as one between mounts.

**Open.** That misses a container that has ended by then or is hidden, and a move out of a volume into the container's own layer. Such a move leaves what a copy from outside and an unrelated deletion leave. The next backup has the file.
This is no limit: a second walk before the real one would know every file that was there. That was not built. It would double the listing time of every backup.
A program that copies a file and deletes the original has made a new one, which the manual leaves for the next backup.

**Tests.** `TestR17_AFileThatAMoveCopiesOnOneDeviceIsSavedOrNamed`, `TestC55_AFileThatAContainerMovesBetweenItsVolumesIsNamed` and `TestKnownBug_C55_AFileIsMovedBetweenMountsThatAreOneHere`.

**Cost.** In those places, which include the folders that systemd binds for a service, a file that is copied in with its old time gives exit 7, if another folder has changed and is listed later.
