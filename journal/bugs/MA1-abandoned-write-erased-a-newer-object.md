# MA1: An abandoned S3 write erased a newer object

Fixed in 0.9.0. Its second half needs format level 5.

**Found by** a tester of the connectors (a model).

**How it showed.** One of two endpoints froze. `aws s3 cp` and `aws s3 rm` timed out there, succeeded at the other, and stored newer objects. The first endpoint woke, carried out the old requests, and erased both newer objects.

**Cause.** Every call ran under the endpoint's own context. Nothing looked whether a client still waited, or how old its request was.

**Fix.** The endpoint looks at the connection before each change, and once a second while a write waits. At level 5 each version also records when it was sent, and no write replaces one that was sent over 5 s after it. [The decision](../abandoned-writes.md) has the options and the gap that remains.

**Tests.** `TestMA1_*` in `internal/node/tests/objects` and `e2e/s3`. `TestKnownBug_MA1_*` shows the gap below level 5, where no version has a date. A presigned request that was held up is the same, byte for byte, as one that was just sent, so no endpoint can tell the two apart.

Two steps of `TestEndpoints` closed their sending side after a whole request, and expected 200. An endpoint cannot tell that from a hang-up, so they now close it only after a body that is cut.

**Cost.** A client that closes its sending side before the answer gets 503. One system call and one goroutine for each write, and about 9 bytes in a manifest. Only a write that is over 5 s late, or comes from a clock that is so far off, costs a lookup of its key.
