# F61: An unchanged full backup raises an alarm after a quick one

Open. E14's fix caused it, and stays, since E14 lost data.

**Found by** a tester of the fixes to policies (a model).

**How it showed.** A quick job excluded a folder with copies of files that it saved. The next full backup was marked unusual, although nothing had changed. That keeps backups for 30 days, and sends `last-normal` too far back.

**Cause, by reading.** `NewSince` knows only the keys of chunks whose refs the new tree lacks. The originals keep their refs, and the copies are read again and have none yet, so they count as new.

**To try.** A key that the new tree has under a shared ref is not new. No fix has been tried.

**Test.** `TestKnownBug_F61_AFullBackupWithCopiesIsUnusualAfterAQuickOne`.
