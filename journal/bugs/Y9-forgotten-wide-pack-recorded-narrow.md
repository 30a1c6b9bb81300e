# Y9: A wide pack that both logs had forgotten was recorded as 4+2

Fixed.

**Found by** the author of wide packs (a model), by reading.

**How it showed.** The pack counted as lost although its shards were on the disks, since pieces of two geometries do not go together.

**Cause.** With no record at either site, `packs.Account` assumed 4+2.

**Fix.** In a cell of twelve or more it first asks every node for the shards of a wide pack (`shard/probe.go`). One shard on any node that answers decides it.

**Cost.** One more round of calls for each such pack.

**Test.** `TestAWidePackThatBothLogsHaveForgottenIsFoundOnTheDisks`.
