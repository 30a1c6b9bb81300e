# C55: A file that moved on an overlay or between bind mounts was missed

Fixed. Such a file or folder is named, with exit 7.

**How it showed.** Found by a tester of the clients. `mv` from ahead of the walk to behind it lost the file with exit 0, in a container and between two named bind mounts of one disk.

**Cause.** Both moves make a new file, and the fix of [C21](bug-C21-move-between-mounts.md) expected that only between devices, or under a bind mount that the walk had crossed into.

**Fix.** The rule of C21 now holds between any two mounts, also one that is bound on itself, and within an overlay or into a folder with a project quota or a key. Three more ways past it are closed: the folder that the file left may be gone, the copy may get the inode of a deleted file, and another file may have its size and time.

**Weighed.** To apply the rule everywhere would call a busy disk's backup incomplete whenever a log is compressed or an archive unpacked.

**Not covered.** Where this process could have renamed it, a program that copies a file and deletes the original has made a new one, which is left for the next backup. So has `mv` in a container, between two volumes that are one mount here.

**Test.** `TestR17_AFileThatAMoveCopiesOnOneDeviceIsSavedOrNamed`.

**Cost.** In those places a file that is copied in with its old time gives exit 7, if another folder has changed and is listed later.
