# S28: Segment files that failed to open were vouched for, and never repaired

Fixed. A file that fails to open counts as one that fails every read: its shards are damaged, nobody vouches for them, and they are rebuilt.

**Who found it.** A tester of the data path.

**How it showed.** Opening the segment files failed with EIO on three running nodes. `status` stayed healthy, and twelve backups that inherited those chunks were acknowledged, though that site could restore none.

**Cause.** A failed open was passed to the caller and not noted. A node vouched for a shard by its table and a `stat`.

**Fix.** Each failed request of the shard store is now either damage or silence.

| What fails | Before | Now |
| --- | --- | --- |
| An open, for a read | The whole request failed, and nothing was noted | All the file's shards are damaged |
| An open, at a commit | It was not tried | The same, and none is vouched for |
| A read that gives no byte at all | Only that shard was damaged | All the file's shards are |
| A read, in part | The file's other shards were vouched for | They are read first |
| A `stat`, in a health report | Ignored | All the file's shards are damaged |
| An open or a removal, in a rewrite | No later file was compacted | Only that file stays |
| Reads of what a repair has just written | The repair passed for done | For an hour after a failed read, a write counts only once it has been read back |

Running out of descriptors or memory is silence, and marks nothing. A file that may not be opened is repaired, but never counts as rotten, so it is not deleted while it has a shard that is needed.
At a start, a file that must be read and fails to open still stops the node with the error, as does a journal of wipes that cannot be carried out.
Going on without it was tried, and undone: [D56](D56-repair-beside-an-unread-file.md).

**Tests.** `TestAFileThatFailsIsNotVouchedForAndIsRepaired`, `TestARepairThatCannotBeReadBackIsNotDone`, `TestRunningOutOfFilesIsSilenceAndNoDamage` and `TestABadFileHoldsUpNoOtherAndIsKept`. All fail without the fix.

**Cost.** A commit opens each file that holds its older chunks, where it only asked for its size. A bad sector under a shard's table has the whole file rebuilt, about 16 MiB.
