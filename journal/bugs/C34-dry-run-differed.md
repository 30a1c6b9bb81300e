# C34: A dry run differed from the real run

Fixed. It lists changes to hard links, and foresees mounted files and folders that may not be written to.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** It listed nothing where the real run joined or parted names. It exited 0 for a file that is mounted, as `/etc/resolv.conf` is in a container, and for a read-only mount, where the real run exits 1. And a folder with a socket in it gave way to a file, though `--delete` spares sockets.

**Cause.** It compared one name at a time, and never asked for permission.

**Fix.** It pairs the backup's links with the destination's inodes, and asks `faccessat`. A mounted file and a socket are obstacles for both runs. The real run names a read-only mount once, and not each file in it.

**Tests.** `TestADryRunListsNamesThatWouldBeJoinedOrParted`, `TestADryRunForeseesWhatCannotBeChanged` and `TestAFolderWithASocketDoesNotGiveWay`.

**Cost.** One system call for each path that would change. What only trying shows is still not foreseen; the manual lists it.
