# C95: Restores into quota projects and overlays ran out of descriptors

Fixed. Both now take a share of the limit on open files.

**How it showed.** Found by a tester of the fixes of C81 and C86. A rollback of 1,500 folders in an XFS project exited 1 under a limit of 1,024. One on an overlay did under 256, which it had not before C86.

**Cause.** Each folder that refuses a rename kept its staging open. Files wait for their syncs in groups of 16, and each worker could hold a full group besides the eight that ran.

**Fix.** Past a sixteenth of the limit, such stagings go into the pool of open folders. Groups are smaller under a limit below 1,024, and only one waits.

**Tests.** `TestAQuotaProjectMayHaveMoreChangedFoldersThanTheLimitOnOpenFiles`, which needs root, and `TestFewerFilesWaitForTheirSyncUnderALowLimit`. Both fail without the fix.

**Cost.** A staging in the pool is not locked. The top's lock still keeps out a second restore to the same destination, but not one of the same backup into that very subfolder.
