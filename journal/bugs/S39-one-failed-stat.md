# S39: One failed `stat` had all of a file's shards rebuilt

Fixed. A health report opens the file and asks again before it calls the shards damaged.

**Who found it.** A developer, by reading the fix of [S28](S28-files-that-fail-to-open.md), which had caused it.

**How it showed.** `stat` failed while the file could be read, and all its shards were marked as damaged. One report looks at up to 1,024 files.
Such shards are still served, so no data was lost. The cost was a needless repair, and a false alarm until it was over.

**Cause.** Any error of `stat` counted as a file of no bytes.

**Fix.** `fileSize` in `shard/inspect.go`. A file that fails both ways is still rebuilt, like one that fails to open for a read.

**Test.** `TestAFailedStatDamagesNoShardThatCanBeRead`, which fails without the fix.

**Cost.** None.
