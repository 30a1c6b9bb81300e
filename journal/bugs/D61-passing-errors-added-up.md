# D61: Read errors that passed added up to rot, and a compaction destroyed sound shards

Fixed. A file's hour of patience starts again once the sector that last failed has been read.

**Who found it.** A developer, by reading the fix of [S28](S28-files-that-fail-to-open.md).

**How it showed.** A file's reads failed for a moment every 40 minutes, and worked in between. The third time its shards counted as rotten, and a compaction deleted the file without them.
That loses a chunk if they are among its last four pieces at the last site.

**Cause.** Only an hour without any failure ended a run of failures.

**Fix.** A run remembers where it last failed, and a read of that place with no error ends it (`shard/unread.go`).
The store reads that place itself every five minutes. A tester saw that the first fix left this to chance: nothing reads a shard again once it has been rebuilt, so errors on different shards still added up.

**What would not do.** Ending it at any good read of the file. One bad sector would then keep its file, and the erased bytes in it, for ever.

**Tests.** `TestErrorsThatPassDoNotAddUpToRot` and `TestPassingErrorsOnShardsThatAreNotReadAgainDoNotAddUpToRot` fail without the fix. `TestGoodReadsBesideABadSectorDoNotPutOffItsRot` shows that a lasting error still is rot.

**Cost.** A bad sector is read every five minutes, until an hour after its last failure.
