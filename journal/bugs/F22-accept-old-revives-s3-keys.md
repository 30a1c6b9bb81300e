# F22: `site accept-old` revived revoked S3 keys, and took Object Lock off buckets

Fixed. It needs format level 3.

**Found by** a tester of the operator's tools (a model).

**How it showed.** West was lost, and east started on older data folders. After `site accept-old`, a revoked S3 key read and erased objects, and a bucket no longer locked new ones. A removed job came back too.

**Cause.** Those records were only in cell 0's log. The marks noticed the loss, and the operator's word then dropped them without naming them.

**Fix.** Each node of cell 0 keeps a spare copy of them in its state folder, and brings it up to date as it raises its mark for a change. A cell that goes on by `accept-old` merges its nodes' copies before it serves.

**Options that were dropped.** Making them kinds that every node keeps would send S3 keys to a thousand nodes that have no use for them. Naming them in the runbook would leave the operator to guess what was lost.

**Cost.** Each change to such a record rewrites one more file on the nodes of cell 0.

**What is left.** A change that is made while the state folders are full is confirmed by the marks alone, until they have room again.

**Test.** `TestF22_AcceptOldRevivesNoS3Key`.
