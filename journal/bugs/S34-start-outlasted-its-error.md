# S34: After a passing error at a start, sound shards stayed unreadable for ten minutes

Fixed. A file that does not open stops the start again, and one that fails its reads is soon tried again.

**Who found it.** A tester of the fix of [S28](S28-files-that-fail-to-open.md), which had caused it.

**How it showed.** With west down, three nodes of east started while their files failed to open for five seconds. Backups could not be restored until the next compaction.

**Cause.** The node went on without those files, and only a compaction tried them again.

**Fix.** That part of S28's fix is undone. The package's unit starts the node again after two seconds.

A file that opened, and failed its reads just then, also waited for a compaction. It is now tried again after a second, and then after half the time that it has been failing.
A tester saw that such a try forgot the shards that were listed already, so a worse error just then hid them until the next. A load that meets an error now keeps the listed shards that it did not find.

**Tests.** `TestAStoreDoesNotOpenWithoutAFileWhoseErrorMayPass`, `TestAWorseErrorDuringARetryHidesNoShard` and `TestAFileThatFailedAtTheStartIsReadSoonAfterItRecovers`. Each fails without its part of the fix.

**Cost.** That of [D56](D56-repair-beside-an-unread-file.md). A file with a bad sector is read about 20 more times in its hour.
