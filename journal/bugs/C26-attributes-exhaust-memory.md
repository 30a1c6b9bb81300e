# C26: Memory had no bound for extended attributes

Fixed. The attributes of files and of folders count against budgets, in a backup and in a restore.

**Who found it.** The review of 0.4.0.

**How it showed.** 16,000 files with 60 KB each took 1,017 MB to back up, and 636 MB to restore. They now take 240 and 251 MB.

**Cause.** A backup weighed a file before its attributes were read, and a restore counted only records.

**Fix.** At most 8 MiB of attributes wait for the tree. Any more are dropped, and read again in their turn. A restore's batches and its reading ahead count them.
The walk lists nothing ahead while 8 MiB of folders' attributes wait. A merge remembers 32 MiB of them, and reads any more from the backup again.

**Test.** `TestAttributesThatWaitForTheTreeAreBounded` for the backup, and the script `attributes-exhaust-memory` for both sides.
For folders, `TestAttributesOfFoldersThatAreListedAheadAreBounded` (59 MB ahead without the fix) and `TestAttributesOfFoldersThatWaitForAMergeAreBounded` (199 MB).

**Cost.** Past that budget each file is opened twice. Waiting for room was not taken: later batches could hold all of it while the first waits.
Past the merge's budget, a folder that was there already needs the cluster after the last rename. If that read fails, the restore names the folder and fails.

**Attacked.** Folders were not bounded. With one file in each, 12,000 folders of 60 KB took 492 MB to restore, and 600 of 1 MB took 647 MB, or 617 MB to back up when nested.
A restore's batches now count folders' attributes, and past 8 MiB the stager reads them again; a backup lets go of them once they are recorded. All of these now peak at 255 MB or less, and 600 FIFOs of 1 MB at 300 MB.
The tests are `TestAttributesOfFoldersThatWaitForTheirFilesAreBounded` and `TestAFolderLetsGoOfItsAttributesOnceItIsRecorded`. The first fix had also caused [C39](C39-restore-hung-on-attributes.md).
A million hard-linked names took 407 MB to roll back in place. An inode that is made now keeps only a hash and a number, and what was replaced is removed without a listing.
The heap then stayed under 210 MB: `TestFilesWithSeveralNamesTakeLittleMemoryOnceTheyAreMade`.
