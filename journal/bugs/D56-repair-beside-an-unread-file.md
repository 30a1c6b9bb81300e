# D56: A passing error at a start let repair destroy a node's pieces of a missing chunk

Fixed. A repair that lacks needed slots waits while an unread file may hold them, and a file that fails to open stops a start again.

**Who found it.** A tester of the fix of [S28](S28-files-that-fail-to-open.md), which had caused it.

**How it showed.** A chunk had three pieces at hand, and a fourth on an unmounted disk. A node with one of the three started while its file failed to open. When the error had passed and the disk was back, the chunk was lost.

**Cause.** The node started without the file's shards, and rebuilt one without the missing slot. A put keeps the pieces of an earlier copy, but it knew of none. Once the file could be read, the new copy won and the old was deleted.
A file that opened and failed its reads could do the same before S28's fix.

**Fix.** Such a put now fails for as long as a file is unlisted, which is at most an hour. And that part of S28's fix is undone, since it also caused [S34](S34-start-outlasted-its-error.md).

**Tests.** `TestARepairTakesNoSlotFromACopyThatCouldNotBeListed` and `TestAStoreDoesNotOpenWithoutAFileWhoseErrorMayPass`. Both fail without the fix.

**Cost.** A node whose newest files cannot be opened stays down until they can, or its disk is replaced, as in 0.4.0.
