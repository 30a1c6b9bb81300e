# F13: A redaction by a relative path dropped other named paths and mounts

Fixed.

**Found by** a tester of the clients (a model), as a lead without a script.

**How it showed.** Redacting `ann` from a backup of `/srv/ann` and `/srv/patients/ann` dropped both from the manifest, though the second stayed in the tree. A rollback deleted nothing there. A mount of that name was no longer expected by the next backup.

**Cause and fix.** The manifest was searched for the path at any depth. It now loses only what lies in the path as counted from the top, as the tree does.

**Cost.** A mount or a named path of the same name elsewhere stays in the copy's record. The time was not measured.

**Tests.** `TestARedactedCopyIsReadAsItsOriginalWas` and `TestF13_AMountOfTheSameNameElsewhereIsStillExpected`.
