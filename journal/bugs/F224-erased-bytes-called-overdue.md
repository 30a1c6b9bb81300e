# F224: Erased bytes that were gone were called overdue

Fixed at format level 3. [J8](J8-erased-bytes-outstayed-the-receipt.md)'s fix caused it, and no release had it.

**Found by** a tester (a model).

**How it showed.** A parked backup awaited an officer, and its parent was erased. After `gc --wait` the bytes were gone, but the other site's `oldest_dead_byte_age_seconds` kept growing.

**Cause.** Cleanup no longer counted that upload's parent as a root, but the count of cycles since the erasure still stood still for it.

**Fix.** The count goes by the same rule as the roots. The command says so, since a log of 0.6.0 must replay as it did. Leaving such erasures out of the figure would have hidden them before their bytes had gone.

**Cost.** One field in a command of each cycle. The false figure stays until `upgrade finish`, or until the officer decides.

**Test.** `TestJ8_ABackupThatWaitsForAnOfficerKeepsNothingOfItsErasedParent` now checks the figure.
