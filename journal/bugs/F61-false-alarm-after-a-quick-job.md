# F61: An unchanged full backup raised an alarm after a quick one

Fixed. E14's fix caused it, so no release had it.

**Found by** a tester of the fixes to policies (a model).

**How it showed.** A quick job excluded a folder with copies of files that it saved. The next full backup was marked unusual, although nothing had changed.

**Cause.** `NewSince` knew only the keys of chunks whose refs the new tree lacks. In a small backup the originals keep their refs, and the copies are read again and have none yet, so they counted as new.

**Fix.** A key that a small backup has under a shared ref is not new.

**Cost.** One more pass over a small backup's extents, in memory.

**Tests.** `TestR30_AFullBackupWithCopiesIsNotUnusualAfterAQuickOne`.
