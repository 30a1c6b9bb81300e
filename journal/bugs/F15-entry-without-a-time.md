# F15: A backup by `client.FromFS` without times could not be restored cleanly

Fixed.

**Found by** a tester of the clients (a model), as a lead without a script.

**How it showed.** Its restore to ext4 ended in `ErrPathsMissed`, since the volume cannot hold the year 1.

**Cause and fix.** An unset time was taken for a date. A restore now sets none for such an entry, and compares none.

**What the first fix broke.** A tester of the fixes (a model) showed that a real file dated 0001-01-01 came back with today's time and exit 0. The zero time now means "none" only in an entry that also lacks an inode or a change time.

**What stays.** By reading, a file of a program's FS that has an inode and no time is stored as such a real file may be. Its restore to ext4 still reports the time that it cannot set.

**Cost.** Such an entry gets the time of the restore. The time was not measured.

**Tests.** `TestF15_AnEntryWithoutATimeIsRestored` and `TestF15_ARealTimeOfYear1IsRestored`.
