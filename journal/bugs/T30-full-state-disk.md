# T30: A full state disk made `status` say that erasures would fail

Fixed. What is tried is the mark itself, which needs no room ([T29](T29-remounted-state-disk.md)).

**Who found it.** A tester of the fix of [T25](T25-failing-state-folders.md), which caused it.

**How it showed.** A node whose state disk was full at the upgrade never became healthy, though erasures worked.

**Cause.** The trial write needed a new file.

**Test.** `TestANodeEndsWhenADiskHangsAndNotWhenItIsSlow` demands that no file is added to the state folder, and fails without the fix.

**Cost.** None.
