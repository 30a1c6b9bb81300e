# NC8: A rollback kept the flags that had been set since the backup

Fixed in 0.9.0.

**Found by** a tester of the clients (a model).

**How it showed.** `chattr +dAS` on folders and unchanged files outlasted `restore --delete`, with exit 0 and an empty dry run.

**Cause.** A restore only added flags, and did not compare them.

**Fix.** With `--delete` it compares and clears `d`, `A`, `S`, `D`, `s` and `u`, and `hidden` on macOS. It does so for new files too, which inherit their folder's. Other restores still let them inherit. Flags that tune storage stay, since some cannot be changed on a file with contents, and `i` and `a` stay as before.

**Test.** `TestNC8_ARollbackClearsTheFlagsThatWereSetSince`.

**Cost.** A rollback makes one more system call for each file. It replaces a file whose flags differ, as it does one whose mode does.
