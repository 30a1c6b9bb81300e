# NC8: A rollback kept the flags that had been set since the backup

Fixed in 0.9.0.

**Found by** a tester of the clients (a model).

**How it showed.** `chattr +dAS` on folders and unchanged files outlasted `restore --delete`, with exit 0 and an empty dry run.

**Cause.** A restore only added flags, and did not compare them.

**Fix.** With `--delete` it compares and clears `d`, `A`, `S`, `D`, `s` and `u`, and `hidden` on macOS. It does so for new files too, which inherit their folder's. Other restores still let them inherit. Flags that tune storage stay, since some cannot be changed on a file with contents, and `i` and `a` stay as before.

A later tester found that an unchanged file with `i` or `a` then failed the whole rollback if it had gained `d`, since it could not be replaced. Such a file now keeps all its flags, as in 0.8.0. To clear the others means lifting `i` for a moment, which no restore does.

**Tests.** `TestNC8_ARollbackClearsTheFlagsThatWereSetSince`, and the last step of `TestFlagsComeBackAndDoNotHinderTheRestore`.

**Cost.** A rollback makes one more system call for each file. It replaces a file whose flags differ, as it does one whose mode does.
