# F4: After a redaction a rollback took the top's parent for the top

Fixed.

**Found by** a tester of the clients (a model).

**How it showed.** A backup named `/var/lib` and `/var/mail/ann`, and the second was redacted. A rollback of `/var` was refused with the advice to restore to `/`, which then replaced `/lib`.

**Cause.** The copy lists its old top among its paths. `checkFit` had its own test for a backup of one file, and took the copy for one.

**Fix.** It asks `Manifest.Layout`, as paths and cases do. That mends existing copies too, and costs nothing.

**Test.** `TestARedactedCopyIsReadAsItsOriginalWas`.
