# The S3 endpoint

[Objects as backups](objects-as-backups.md) has the store's side. This page is about the protocol.

## The library

Sizes are what each adds to a stripped program of 45.8 MB.

| Library | Adds | Verdict |
| --- | --- | --- |
| **versitygw 1.12.0** | 19.0 MB and 66 modules | It has Object Lock, trailers and a suite of tests. So it goes in a second program, and `lockvault` links none of it. |
| rclone's gofakes3 | 0.6 MB | It has no Object Lock, and by its source it skips chunk signatures and trailers. |
| johannesboyne's gofakes3 | 0.5 MB | By its source it checks no signature. |

| Trap | What the back end does |
| --- | --- |
| A wrong `x-amz-checksum-*` header gets 200 | It works the checksum out before the commit. |
| A bad trailer or a cut body shows only as the last read's error, and one reader turns a cut into a clean end | It commits only after a clean end, with all the bytes that were declared. |
| Locks are judged by the endpoint's clock before a delete | It hides the bucket's lock configuration from deletes, which leaves them to the cluster. |
| Access lists, storage classes and clients' encryption keys are passed over | It refuses those headers. |
| The look-up of a secret does not know its request | Secrets are cached. The back end's first call fetches the key and the bucket together, and concurrent requests share that call. So a revocation or a new default lock needs no lease. |
| A call that it does not know is taken for a plain put, delete or listing | It refuses them ([N89](bugs/N89-unknown-call-overwrites-object.md)). Of all boto3's calls that are not served, four still get an error other than `NotImplemented` from the library. |
| It sends a 500 down a connection whose read has timed out, even an idle one | The connection is closed first. |
| A request's context and strings are reused afterwards | None is used past its request. |

A body that is cut within its first 8 KiB gets 500 and not 400, since the library reads those first. Nothing is stored.

An endpoint has the source role, for `s3:*`. A new role would have taken the last bit that certificates have. A credential for `*` is no endpoint's unless it is also an officer's, or every fleet's credential would have gained the right to erase.

## ceph/s3-tests

A subset of 250 tests of commit 5b39871 was run, with GOVERNANCE replaced by COMPLIANCE. versitygw's own server passes 211 of them. The first run passed 207, and the last two 234. These 16 fail:

| Tests, without `test_` | Why |
| --- | --- |
| `object_lock_` and then `delete_object_with_retention`, `delete_object_with_retention_and_marker`, `delete_multipart_object_with_retention`, `multi_delete_object_with_retention`, `get_obj_metadata`, `get_obj_retention`, `get_obj_retention_iso8601`, `uploading_obj`; `object_lock_put_obj_retention_` and then `increase_period`, `override_default_retention`, `shorten_period`, `shorten_period_bypass`, `versionid` | Each passes until it bypasses a lock, mostly to clear up. |
| `object_lock_put_obj_retention` | It locks until 2140, past the cluster's limit, and would then bypass that. |
| `object_lock_changing_mode_from_compliance`, `object_lock_changing_mode_from_governance_without_bypass` | They need the mode that can be bypassed. With one mode in the place of both, they demand that the same retention be refused the second time. `TestEndpoints` checks that a change to GOVERNANCE is denied. |

Three more failed at first, and fail on versitygw's own server too. Each fix has a price.

| Test | What the endpoint does now | The price |
| --- | --- | --- |
| `multipart_resend_first_finishes_last` | If a completion names a part twice in a row with different ETags, the last counts, and must be the stored one. The same ETag twice is still refused, as versitygw's suite demands. | A client that numbers two parts alike is no longer told. Its second had replaced the first in any case. |
| `object_set_get_unicode_metadata` | Botocore sends headers in UTF-8 and reads them as Latin-1, so it alone gets metadata in Latin-1 where that fits. | The answer depends on the `User-Agent`. Doing it for all would change the bytes that every other client reads back. |
| `object_write_with_chunked_transfer_encoding` | It tells the library that the length is 0, which the library does not enforce, and reads to the last chunk. | It relies on that trait of the library. A test sends whole and cut bodies. |

## versitygw's suite

The tests run 584 of the 772 in the groups that concern the served calls. `e2e/s3/testdata/suite-exceptions.txt` names the rest, with reasons.
The two suites contradict each other in 19 of them, and Amazon could not be asked. The endpoint follows ceph/s3-tests:

| Request | ceph/s3-tests | versitygw |
| --- | --- | --- |
| A write with `If-Match: *`, or `If-None-Match` and an ETag | Judged | `NotImplemented` |
| A space in an encoded listing | `%20` | `+` |
| Creating one's own bucket again | 200 | 409 |
| `aws-chunked` in the `Content-Encoding` of a plain body | Dropped | Stored |
| A malformed checksum, a copy past the end, a retention of no days | `BadDigest`, `InvalidRange`, `InvalidRetentionPeriod` | `InvalidRequest` or `InvalidArgument` |

The first try at the last row refused every checksum that ended in a number of parts. Only versitygw's suite noticed. It also found that a repeated completion with other parts succeeded, and that a part got 200 after its upload had ended.
The first run of all 772 timed out after ten minutes on three cores: the races against folders make thousands of deletes.

## What remains

- Measure a page, and an endpoint's restart, in a bucket of a million. The 300 bytes of memory for each version are an estimate.
- Multipart uploads reach 57% of `backup`. [Their commits bound them](objects-as-backups.md#large-objects).
- A get costs four times a put, in about a dozen calls. One call could find the version, take the lease and bring a small body.
- Deletes are not grouped. Each also makes a receipt that nobody reads.
- Small streams under `--once`, and puts under a condition, still take an upload of their own. A group would have to reserve its members' names.
- A completion sends nothing while it works, so a client may time out on an object of terabytes. That was not tried.
- There are no lifecycle rules, so nothing removes old versions from a locked bucket.
- An endpoint does not renew its credential, reload its certificate, or export metrics. Its unit has not been run under systemd.
- One lost key stops its bucket's listings, with an error that names the backup, until that is erased.
- The tests use Debian's clients, whose AWS CLI sends no trailers. Only the suite covers those, though boto3 passed with them once, over TLS. The recipes passed once with conda-forge's newer AWS CLI, rclone and restic too.

## Whose requests an endpoint may withdraw

An endpoint must withdraw its own requests (R18), and at first could withdraw anyone's whose random ID it knew (N41). A request's ID now begins with four bytes of a hash of
its credential's name, and an endpoint may withdraw only those of its own name. An ID that it invents still leaves a record of 20 bytes. Each honest delete leaves more, so that was given no limit of its own.

## The exact rules

[The manual](../docs/s3.md) has what an operator acts on. These are the fine cases, as of 0.8.0.

### Endpoints, keys and locks

An endpoint reads its files only as it starts. It can do nothing to backups that are not objects. One for `--source 's3:db-*'` is also limited to the keys that are for no other buckets. With no wildcard in its certificate, its domain is `localhost`.
Once `revoke` has returned, every endpoint refuses the key's new requests, presigned ones too.

- Locks are in COMPLIANCE mode. GOVERNANCE mode is refused, since nobody can bypass a lock.
- The cluster judges [locks](../docs/locks.md), by dates and by running time, so one may end a little after its date and never before.
- A lock can last as long as the cluster's `max-source-lock`, which is 7 years by default.
- An S3 key can place and lift its own legal hold. It cannot lift one that an officer has placed, which also shows as `ON`.
- As at Amazon, a PUT that gets a lock must carry `Content-MD5` or a checksum.

### Objects

Each version is one backup of the source `s3:BUCKET`, and its version ID is that backup's ID. The backup holds one file, at the object's key.
In that path, empty names are dropped, and `.`, `..` and zero bytes become `_`.

A delete marker is listed with no bytes, and its restore exits 1. `erase` and `redact` exit 3 for it while a version lies beneath it.
`redact` also exits 3 for a key's current version, if a locked or held one would take its place. Delete the key over S3 first, with versioning enabled.

No retention policy expires or locks an object. The audit trail records every erasure, lock, hold and change of tags or of a bucket,
with the S3 key's name. For reads it has one entry a day for each endpoint, bucket and site.

### Answers

| Status | Meaning |
| --- | --- |
| 200 to a write | It is durable at both sites, with its lock and its legal hold. That holds for a repeat too. |
| 204 to a delete of a version | Its key is destroyed at both sites, and its downloads are cut off. Only what the network holds may still arrive. |
| 403 `AccessDenied` | The key is not for that bucket, or a lock or a hold forbids it. The message says which. |
| 403 `QuotaExceeded` | The bucket's quota, or the cluster, is full. A delete marker needs room too, but a delete of a version does not. |
| 409 `ConditionalRequestConflict` | A write's condition lists several ETags, and the key changed while the body was sent. Try again. |
| 500 | The outcome is unknown, or data is damaged. Look, or try again. |
| 501 `NotImplemented` | The call, an argument or a header asks for something that is not in the table below. |
| 503 | Nothing has changed. While a site is away, all writes get this, and reads work. |

A body that is cut short, or fails a checksum or a signature, stores nothing. A write follows its bucket's versioning and default retention as they are when it takes effect.

Without versioning, a PUT replaces the key's version in one step. The old one is then erased, which cuts off its downloads. If it is locked or held, it stays hidden, and expires once it is free. Until then a DELETE of the key is refused.

If completions and aborts of one multipart upload race, only one takes effect. Another completion of the same parts gets 200 while that version is the key's newest, and the rest get `NoSuchUpload`.

If a site goes away in the middle of a delete, reads of that key get 503 until the site is back or replaced. So does about one in 65,000 of the keys that do not exist, for each such delete.

If both sites have lost a version's encryption key, its name is lost too. Listings of the bucket's keys then get 500, with a backup's ID, until you [erase](../docs/locks.md#erasure) that backup. Multipart uploads and requests for single keys go on working, except for about one key in 65,000.

### Calls

| Served | Not served |
| --- | --- |
| Creating, listing and deleting buckets, and their versioning and Object Lock | Policies, access lists, lifecycle rules, CORS, websites, replication, notifications and tags on buckets |
| Put, get with a range or a part, head, attributes, copy, delete and batch delete | Uploads from HTML forms |
| Both kinds of listing, and versions | Storage classes other than `STANDARD` |
| Multipart uploads, with copied parts | Encryption under a client's key or by KMS. `AES256` is accepted, since all data is encrypted. |
| [Conditions](#conditions) on reads, writes, copies and deletes | Requests without a signature, and Signature Version 2 |
| Metadata, tags, retention and legal holds | GOVERNANCE mode |
| Every checksum header, and trailers in `aws-chunked` coding; SigV4 and presigned URLs | HTTP's own trailers, `Content-Range` on a put, a checksum's value on a copy, and `aws-chunked` coding at a presigned URL |

An endpoint refuses any argument, `x-amz-` header or condition that it would not obey. These details matter to some clients:

- A read of a bucket's policy or lifecycle gets 404, as for any bucket that has none.
- What `mc -a` adds is ignored, as at Amazon: `metadata` in a listing, and `x-amz-tagging-directive` in a read.
- An `x-amz-` argument of a URL counts as that header, except for a copy's source, Object Lock for a new bucket and the checksum of an XML body. Other arguments that start with `x-` are ignored.
- The CRC32 of no bytes, which the AWS SDK for JavaScript puts in every presigned URL, is not checked.
- As at Amazon, a listing gives a control character in a key as `&#x1b;` or the like, which strict XML parsers reject. Such clients must list with `encoding-type=url`, as boto3 and the AWS CLI do.
- Metadata comes back as the bytes that were sent. boto3 and the AWS CLI get it in Latin-1 where it fits, since they read headers so.

### Conditions

| Call | Obeys |
| --- | --- |
| Get and head | `If-Match`, `If-None-Match`, `If-Modified-Since`, `If-Unmodified-Since` and `If-Range`. With a date in `If-Range`, the whole object is sent. |
| Put, copy and completion | `If-Match` and `If-None-Match`. A copy also takes the four `x-amz-copy-source-if-` headers. |
| Delete | `If-Match`, `x-amz-if-match-size` and `x-amz-if-match-last-modified-time` |

A header may list several ETags. For clients that cannot send conditions, a put, a copy or a multipart upload that sends the tag `lockvault=once` counts as having `If-None-Match: *`.

### Limits

| What | Limit |
| --- | --- |
| A key | 1,024 bytes |
| A put, a part or a copy | 5 GiB |
| A multipart upload | 10,000 parts, each but the last of 5 MiB or more. It is dropped after 7 days. Its parts count towards the quota, until the object takes their place. |
| Checksums of single parts | Kept for objects of up to 128 parts |
| Metadata and tags of a version | 2 KiB, and 10 tags |
| Buckets, and S3 keys | 10,000 of each |
| A client's clock | Within 15 minutes of the endpoint's |
| Transfers at once through one endpoint | 2 GiB of uploads and 2 GiB of downloads, each counted as 32 MiB at most. A further one waits for 30 s, and then gets 503. |
| A silent connection | Closed after 2 minutes |

A bucket lives in one catalog cell, and each version counts as a backup in [sizing](../docs/sizing.md). So prefer large objects, and keep
a bucket under about five million versions. Two nodes at each site also hold its names in memory, at about 300 bytes a version
plus its key. If both have just restarted, listings wait or get 503 until one has read the names again. Gets and puts of single objects do not.
