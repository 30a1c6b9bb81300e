# F129: A mount said that a parked backup did not exist

Fixed.

**Found by** a tester of the clients (a model). Release 0.6.0 has it too.

**How it showed.** `cat` read the ID, but the mount gave ENOENT for it. `latest` led to the older backup with no note.

**Cause.** The mount looked only among saved backups.

**Fix.** A look-up of a source or an ID also asks for parked ones. Folders still list only saved backups, as `list` does. The command prints the usual note when `latest` passes over one.

**Cost.** More calls for a name that does not exist.

**Test.** `TestF129_AMountServesAParkedBackupByItsID`.
