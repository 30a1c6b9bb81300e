# F15: A backup by `client.FromFS` without times could not be restored cleanly

Fixed.

**Found by** a tester of the clients (a model), as a lead without a script.

**How it showed.** Its restore to ext4 ended in `ErrPathsMissed`, since the volume cannot hold the year 1.

**Cause and fix.** An unset time was taken for a date. A restore now sets none for such an entry, and compares none.

**Test.** `TestF15_AnEntryWithoutATimeIsRestored`.
