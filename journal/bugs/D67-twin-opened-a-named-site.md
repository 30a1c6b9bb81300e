# D67: A twin that lacks the same lock opens a site that its names have closed

Fixed. A cell tells a twin that is not yet current which names it is short of, and the twin must have them too.

**Who found it.** A tester of the fix of [D62](D62-abandoned-data-passes-the-marks.md).

**How it showed.** East is on data disks of an abandoned history, with its own marks, and rightly serves nothing. West starts with nothing, or on whole images of that history.
Both sites opened by themselves, the backup was listed as unlocked, and `erase` exited 0 within the lock.

**Cause.** East gave west only the numbers of its marks. West passed those with the abandoned log and became current, and a cell does not check its marks against a current twin.

**Fix.** For each trail, a cell's marks carry the name that most of its nodes give, if at least three do and its log lacks the entry, or has it [without its record](D68-trail-passed-the-marks.md).
The twin heeds it as it would three of its own nodes. `accept-old` at either site covers it, and begins a new era. A cell that lacks nothing sends no name.

**Test.** `named_test.go` in `marks` has both kinds of twin, and fails without the fix.

**Cost.** A cell's answer to its twin now fills the field for names. If three nodes of a site name a protection that neither log has, and both sites start, both wait for `accept-old`, as they do for a number.

**Limits.** A twin that is already current heeds no marks. One on whole images that is alone cannot tell that it is old. A twin that runs an earlier build ignores the names.
