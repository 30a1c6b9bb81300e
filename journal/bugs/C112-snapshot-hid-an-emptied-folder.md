# C112: An emptied folder in another snapshot was saved

Fixed. A named folder is looked up in the last backup both by its path under the top and by its whole path.

**Who found it.** A tester of the fix of [C104](C104-moved-top-hid-an-emptied-folder.md).

**How it showed.** `snap/mon/db` had files and `snap/tue/db` had none. The second night exited 0.

**Cause.** The fix of C104 went by the whole path alone whenever the tops differed. It was never released.

**Fix.** Either finding refuses the backup.

**Test.** `TestR17_APathThatHasTurnedEmptyIsRefusedInAnotherSnapshot`. It fails without the fix, and the tester's script passes with it.

**Cost.** None.
