# T25: State folders that failed stopped erasures, while `status` said "Healthy"

Fixed. `status` names each node that cannot write its state folder as a problem.

**Who found it.** A tester of the core.

**How it showed.** The system disks of three nodes of a cell began to fail their writes. `erase` exited 6, and nothing said why.

**Cause.** A node confirms an erasure only once its high-water mark is raised. A state folder's failure was reported only if it was there at the start.

**Fix.** The mark is written every 5 seconds, for [P20](P20-hung-disk-hung-commands.md), and that reports its error. The first fix wrote another file, which gave [T29](T29-remounted-state-disk.md) and [T30](T30-full-state-disk.md). The erasure still waits, as it must.

**Test.** `TestStatusNamesAStateFolderThatFails` fails without the fix.

**Cost.** None beyond P20's.
