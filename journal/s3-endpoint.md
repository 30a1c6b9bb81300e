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
