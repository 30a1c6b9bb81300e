# G1: A put was judged by its bucket as that was at the start

Fixed.

**Found by** a tester of the S3 endpoint (a model). A put was still sending while its bucket got versioning and a default retention. It then erased the old version, and had no lock itself.
Another was sending while its bucket was deleted and made again. It got 404, and had erased the new bucket's object.

**Cause.** The endpoint chose the versioning and the lock when the request began, and looked at the bucket again only after the commit.
A delete had the same fault: it could erase a version after versioning had been enabled.

**Fix.** The gateway takes both from the bucket's record at the commit, and the log refuses a commit or a delete that was judged before a change.
[The design](../one-request-one-commit.md) has the options and the cost. Below level 3 the endpoint looks again just before the commit, and gives 503 if the bucket has changed.

**Tests.** `TestG1_*` in `internal/node/tests/objects`.
