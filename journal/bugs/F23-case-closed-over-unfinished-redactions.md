# F23: A case closed while its redactions were unfinished

Fixed. A closing completes the removals of its sources' backups first, and exits 5 if it cannot.

**Found by** a tester of the operator's tools (a model), once and with no script.

**How it showed.** With three nodes down at each site, `case redact` exited 6, since the originals' key shards were not destroyed. `case close` then exited 0, and a closed case raises no alert at its deadline.

**Cause.** The closing made sure only that the twin no longer listed the removed backups.

**Fix.** Each home ends its share with `CompleteRemovals`, which has both sites destroy those keys and stop those restores.

**Cost.** A case cannot close while any erasure or expiry of its sources' backups cannot be finished.

**Test.** `TestF23_ACaseClosesOnlyOnceItsBackupsKeysAreDestroyed`. It fails the calls that destroy shards, where the tester had stopped nodes.

**A test that demanded the bug.** `TestR6_NoBackupIsListedOnceItsCaseHasClosed` wanted a case to close although the other site had never said that the key was destroyed, and failed with the fix. It now wants a refusal first. It still demands that the closing alone ends the other site's listing.
