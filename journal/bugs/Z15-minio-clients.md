# Z15: MinIO's clients were refused, and `mc mirror -a` copied nothing

Fixed in 0.8.0. Released in 0.6.0 and 0.7.0.

**Found by** testers (models) who ran mc and minio-go against the endpoint.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `mc mirror -a` printed an error, copied nothing and exited 0. | mc adds `metadata=true` to its listing, and an endpoint refuses each argument that it would not obey. | Listings pass over that one, and mc does without the answer. The way back then failed too, on `x-amz-tagging-directive` in a get, which is now passed over as well. |
| A sound put from minio-go got `BadDigest`. | It ends the checksum of a signed trailer with `\n\r\n`, and versitygw keeps the `\n` in the value. | The body's last 128 bytes are held back, and that byte is dropped. The signatures are checked afterwards, so a wrong edit could only refuse a put. |
| minio-go could not read an object's attributes. | versitygw writes their `Last-Modified` as C's `asctime` does. | The header is rewritten in HTTP's usual form. |
| A read of a bucket's policy or lifecycle got 501, and `mc stat` then called the bucket public. | Neither is implemented. | Both reads get Amazon's 404. Setting or deleting either still gets 501. |

A first version also took the byte from a trailer that had no checksum, which versitygw's suite caught as a wrong error code.
Following the chunks' lengths to find the trailer was the other option. It would have been a second parser of that framing.

**Tests.** The two `Z15` cases in `e2e/s3`, which send those clients' requests by hand, since Debian has no mc. An older test expected 501 for the lifecycle, and now expects the 404.
