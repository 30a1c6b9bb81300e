# C60: An absolute path could name another file

Fixed. An absolute path that lies in the backup's top is the source's own, or is not in the backup.

**How it showed.** Found by a tester of the client, by reading. In a backup of `/srv` that lacked `/srv/x`, `cat ID /srv/x` gave `/srv/srv/x`, with exit 0.

**Cause.** A path that the backup lacked was tried again without its first slash.

**Fix.** `Layout.Select` decides by the path and the top alone, so a path means the same in each night's backup.

**Cost.** None is known.

**Test.** `TestAnAbsolutePathInTheTopIsNeverTakenForARelativeOne`.

**Not taken.** Refusing a path outside the top, such as `/www/index.html`. Every release has read that from the top, as `find` does, and two tests of the command line demand it. The manual now says so.
