# N22: A restore failed on another file's write error

Fixed. A failed sync of the whole volume makes the restore check its own files, and only those can fail it.

**Found by** a tester of 0.5.0 (a model), who started from public reports of faults.

**How it showed.** A thin disk had filled and been freed. A restore of 100 files then exited 5, "the destination is full", and dropped its work. The same command worked next time.

**Cause.** Past 64 entries a restore calls `syncfs`, which reports any failed write on the volume that no earlier call has reported.

**Options.**

| Option | Outcome |
| --- | --- |
| One `syncfs` before the first write, with its result ignored | Every restore would first wait for other programs' writes, and another's error during the restore would still fail it. |
| Sync each file | That is what `syncfs` was brought in to avoid. |
| After a failure, sync each own file | Unsound by itself: the kernel forgets a file's error when it drops the file from memory. |
| After a failure, sync each own file and read it back | Chosen. A file that the kernel has dropped is read from the disk, so one of the two sees any loss. |

**Fix.** `restore/own_writes.go`. The volume is also synced a second time, which fails if the volume itself has failed. So a program whose writes fail without pause can still fail a restore, on the safe side.

**Tests.** `TestAnotherFilesFailedWriteDoesNotFailTheRestore`, and for the restore's own writes `TestAWriteThatFailsAsItIsWrittenBackFailsTheRestore`. Both need root. No test makes the kernel drop a file.

**Cost.** None, unless a write has failed on the volume. Then each restored file is read once.
