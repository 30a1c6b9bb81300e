# F249: A rollback failed on an unchanged symbolic link in an immutable folder

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** The rollback exited 1, and so deleted nothing anywhere.

**Cause.** Only regular files were ever left alone.

**Fix.** So is a symbolic link with one name, if its target and metadata are the backup's.

**Cost.** None.

**Test.** `TestF249_AnUnchangedSymlinkIsLeftAlone`.
