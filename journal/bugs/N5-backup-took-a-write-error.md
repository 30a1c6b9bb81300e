# N5: A backup took another program's write error

Fixed. A backup makes no call on a source file that takes the report of a failed write.

**Found by** a tester of 0.5.0 (a model), who started from public reports of faults.

**How it showed.** A thin disk under ext4 filled, so 8 MiB of a table never reached it. A backup then read the table and exited 0. The next `fsync` of the table succeeded. With `cat` in place of the backup it failed, as it should. PostgreSQL's checkpointer opens and syncs files in this way. Releases 0.4.0 and 0.5.0 have the bug.

**Cause.** Before it reads a file, a backup starts to write out its dirty pages, so that the next write through a memory map moves the file's times. It called `sync_file_range` with `WAIT_BEFORE`. Linux reports a failed write to each descriptor that was open at the time, and to later ones only until somebody has been told. The wait counts as being told, and the backup dropped the error.

**Fix.** The call only starts the write-out. Without the wait, it passes over a page that was dirtied again during its own write-out. That is safe: such a write has just moved the file's times, and a memory map counts as a writer. So by [C2](C2-long-write-stays-stale.md)'s rule the next backup reads the file again.

**Weighed.**

- No write-out at all, and every file with a possible writer read each night. That reads every idle disk image each night, and every file of a backup that runs neither as root nor as the owner.
- `FIEMAP` with its sync flag everywhere. It leaves the error in place, but it waits for the disk, and ZFS and shares lack it. It stays on overlays, which do not pass `sync_file_range` down.

**Test.** `TestABackupLeavesAWriteErrorForTheProgramThatSyncs`, which needs root. Its ext4 case failed 5 times of 5 without the fix. Its overlay case passed before too, and guards the `FIEMAP` call. Its first version had a journal on the full disk, which turned the volume read-only.

**Cost.** None.
