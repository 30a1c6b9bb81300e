# G2: A multipart upload did not end with its commit

Fixed.

**Found by** a tester of the S3 endpoint (a model). An endpoint that woke from a freeze completed an upload a second time, over a newer put. An abort got 204 while the upload replaced the object.
An upload whose endpoint had died stayed open after its object was deleted, and brought the bytes back.

**Cause.** The endpoint checked that the upload was open at the request's start, and removed it in a step after the commit.

**Fix.** A version's record names its upload, and the logs refuse any later completion, part or abort of it. The upload's record is removed before the version's, whoever erases that.
[The design](../one-request-one-commit.md) has the options.

**Cost.** A completion takes one more trip between the sites, and a version records its upload. It needs level 3. The time was not measured.

**Tests.** `TestG2_*` in `internal/node/tests/objects`.
