# C21: A file that moved between mounts was missed

Fixed. Such a file is named, with exit 7.

**Who found it.** The review of 0.4.0.

**How it showed.** `mv` from a mount ahead of the walk to a folder behind it lost the file, with exit 0.

**Cause.** The move makes a new file, which was taken for one made after the backup began.

**Fix.** If folders have changed on two mounts, a new file counts as old by its modification time, unless the walk has met one of that size and time.

**Test.** `TestR17_AFileMovedFromAnotherMountIsSavedOrNamed`, and the script `move-between-mounts-unnoticed`.

**Cost.** 8 bytes of memory a file. A file that is copied in with its old time gives exit 7 too, if a folder on another mount has changed and is listed later. Nothing tells that from a move.

**Attacked.** It called ordinary backups incomplete: a compressed log keeps its time, and any change on a second mount was enough. The folder that a file left must have been listed after the file's birth, or have lost a name meanwhile. That is now demanded: `TestANewFileWithAnOldTimeIsNotNamedIfItCannotHaveLeftAnotherMount`.
