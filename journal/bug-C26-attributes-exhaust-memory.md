# C26: Memory had no bound for extended attributes

Partly fixed. Files' attributes count against the budgets on both sides; those of folders that are listed ahead, or kept for a merge, do not.

**How it showed.** 16,000 files with 60 KB each took 1,017 MB to back up, and 636 MB to restore. They now take 240 and 251 MB.

**Cause.** A backup weighed a file before its attributes were read, and a restore counted only records.

**Fix.** At most 8 MiB of attributes wait for the tree. Any more are dropped, and read again in their turn. A restore's batches and its reading ahead count them.

**Test.** `TestAttributesThatWaitForTheTreeAreBounded` for the backup, and the script `attributes-exhaust-memory` for both sides.

**Cost.** Past that budget each file is opened twice. Waiting for room was not taken: later batches could hold all of it while the first waits.
