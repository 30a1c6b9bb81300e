# G8: Doubt about one key made others unreadable

Fixed.

**Found by** a tester of the S3 endpoint (a model). East was killed during deletes. West then gave 503 for 8 to 24 of 1,500 objects that no request had touched. One lost key also stopped all of its bucket's listings, and so every completion (Y7).

**Cause.** The twin destroys a key as it logs the erasure, and keeps two or three bytes of the name's hash. While the erasure was in doubt, it blocked every name that fitted those.

**Fix.** Before an erasure, the home opens the manifests of the older objects whose hashes fit, and logs the IDs of those with other names. A search that finds one of them passes over the erasure.
Listing the namesakes instead would take a put that the home had not seen for a stranger. A longer hash would outlast the erasure in old log files. The fix needs level 3, and costs most erasures one short scan.

A lost key now stops only the listings that might have to include it: a version's stops those of versions, and a part's those of uploads and of earlier uploads' parts.

**What cannot be fixed.** A key that does not exist, and whose hash fits, still gets 503: the twin has the same state whether the erased object had that name or not.
Likewise a version whose name is lost may belong on any page of a listing.

**Tests.** `TestG8_*` in `internal/node/tests/objects`.
