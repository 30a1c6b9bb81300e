# C110: A disk that filled after the renames did not say that files were in place

Fixed. Every failure after the last rename says that part of the backup is in place.

**How it showed.** Suspected by a tester of the clients, and then reproduced with a top folder whose attribute had no room. The restore exited 5 with "the destination is full", which by the manual leaves it as it was. All files had been replaced.

**Cause.** `place` added those words only to a failure of the merge, and not of the steps after it: the removal of the hidden folder, the top's metadata and the last sync.

**Fix.** It adds them in one place, for all steps.

**Test.** `TestADiskThatFillsAfterTheRenamesIsSaidToHaveChanged`.

**Cost.** None.
