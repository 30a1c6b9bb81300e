# G7: A body with a wrong or missing checksum or signature was stored

Fixed.

**Found by** a tester of the S3 endpoint (a model). A put in signed chunks had a spoilt byte and was cut off where its data ended. Another sent a wrong checksum in HTTP's own trailer. Both got 200.

**Cause.** The library's reader of signed chunks passes the end of the HTTP body on as a clean end, once it has had all the data. It reads trailers only in `aws-chunked` coding.

**Fix.** That reader now gets an error where the HTTP body ends, so it can end cleanly only at its last chunk. A trailer that nothing would read is refused.
At a presigned URL the library checks no `x-amz-content-sha256` and decodes no chunks. The endpoint checks the first for an object's bytes, and refuses the second.

**Cost.** A trailer that nothing would read, and chunks at a presigned URL, are refused. A presigned upload that states its SHA-256 is hashed. The time was not measured.

**Tests.** The steps `G7` and "G6 what is not obeyed is refused" of `TestEndpoints`.
