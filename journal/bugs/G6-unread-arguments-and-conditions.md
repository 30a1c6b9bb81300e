# G6: Arguments and conditions that nothing read were accepted

Fixed.

**Found by** a tester of the S3 endpoint (a model). A presigned URL's locks, holds, checksums and copy source were passed over. `DELETE /b/k?retention` erased the object. A stale `If-Range` got 206 from a newer object,
and a put went ahead against `If-Unmodified-Since`, a list of ETags or `Content-Range`.

**Cause.** [N89](N89-unknown-call-overwrites-object.md) left one list of bare arguments for all calls, and a list of headers to refuse.

**Fix.** `operator/s3/calls.go` lists what each call obeys, and all else gets 501. A URL's `x-amz-` arguments become headers. The endpoint reads lists of ETags and `If-Range` itself.
A copied part with the range `bytes=5-` got 500, since the library counts one byte too many. That is mended too.

**What failed.** Metadata from a URL was still dropped at first, because the library reads it from the bytes of the headers as sent. The new test showed that.
A copy's source cannot come from the URL, since the library has chosen the call before the signature is checked. It is refused.

**Cost.** A client that adds arguments of its own must start them with `x-`.

**Tests.** The three steps `G6` of `TestEndpoints`.

**A bug of the fix.** The AWS SDK for JavaScript signs the CRC32 of no bytes into each presigned put, which was then refused. A tester of the fix (a model) found it. That one value is passed over in a URL, and the test of a wrong checksum uses another.
