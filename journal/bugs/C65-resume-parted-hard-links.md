# C65: A resume after a kill in the final renames parted hard links

Fixed. The names that are still to come are linked to the inode that is in place.

**How it showed.** Found by a tester of the client. After SIGKILL during the renames, the same command exited 0, and each symlink or FIFO with one name placed and one staged was two inodes. So was a regular file whose staged name had been removed.

**Cause.** The fix of [C46](C46-resume-placed-unchecked-files.md) stages the rest anew and passes over what is placed, so it took the first staged name for the inode's first.
The survey also opened a staged name by setting its mode to 0600. If a program had edited the placed name, that mode stayed on it.

**Fix.** `restore/placed_links.go`. A resume first lists the placed inodes that have several names, and never opens a staged name of one. It links to such an inode if its kind, content and owner are right.
One that a program has edited or replaced stays as it is, and the other names share a new inode with the backup's content.

**Test.** `TestAResumeJoinsTheStagedNamesOfAnInodeToThoseInPlace`.

**Cost.** Such a resume reads the tree once more, and keeps one path for each of those inodes. A placed file that its owner may not read is judged by size and time.
