# S34: After a passing error at a start, sound shards stayed unreadable for ten minutes

Fixed. The start fails with the error again, and the next one has the shards.

**Who found it.** A tester of the fix of [S28](bug-S28-files-that-fail-to-open.md), which had caused it.

**How it showed.** With west down, three nodes of east started while their files failed to open for five seconds. Backups could not be restored until the next compaction.

**Cause.** The node went on without those files, and only a compaction tried them again.

**Fix.** That part of S28's fix is undone. The package's unit starts the node again after two seconds.

**Not covered.** A file that opens at a start, and fails its reads just then, is still tried again only at a compaction, which `gc` brings about.

**Test.** `TestAStoreDoesNotOpenWithoutAFileWhoseErrorMayPass`, which fails without the fix.

**Cost.** That of [D56](bug-D56-repair-beside-an-unread-file.md).
