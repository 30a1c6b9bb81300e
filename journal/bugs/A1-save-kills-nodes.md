# A1: One malformed Save killed a cell's nodes in turn

Fixed. Such a Save is refused, and a panic in work for one client fails that client alone.

**Who found it.** The review of 0.4.0.

**How it showed.** A Save with a chunk's key and without the chunk ended the node with `index out of range`. The client repeated it at the
next node, and so killed five of eight.

**Cause.** The gateway checked the chunks only if the list of lengths was not empty, but counted them from the keys. The group then completed
the tree on its own goroutine, outside the one `recover` that there was, around handlers.

**Fix.** The chunks are checked if any of their three fields is given. Package `guard` is now the one place that recovers. Handlers run under it,
and so does each goroutine that reads what a client sent: a group member's root and record, verifying chunks, surveying and reading trees, a case's
search and `check`. State machines do not, and still stop the node.

**Tests.** `TestASaveThatHasKeysAndNoChunksKillsNoNode` (`e2e/storage`) and `TestAPanicOverOneMemberFailsNoOther` (`group`). Both fail without the fix.

**Cost.** None that can be measured: one deferred call for each member and worker.

**Attacked.** The fuzzer of requests ran for 108 minutes with no finding: seeds 1001 to 1113, 10,000 calls each, with all sixteen nodes in one process under a cap of 4 GiB (`prlimit --data`).
For the last 62 minutes, from seed 1057, it also had valid requests for the calls added since 0.4.0, and ran with the fixes of L13 and A19 to A22. It sends one call at a time, and so could not find [A23](A23-crowd-of-small-requests.md).
