# F190: A replaced site that still ran gave old answers to ten kinds of query

Fixed. It needs new nodes and a new client.

**Found by** a developer (a model), with a test that was meant to show that the fix of [H11](H11-old-site-lists-credentials.md) was enough.

**How it showed.** The test asks fifteen questions of an outdated site, through a client that can also reach the current one. A replaced site listed a revoked credential and a revoked S3 key as live. It also gave old jobs, quotas, policies, approvals, locks' countdowns, searches and audit trail. A site on images gave old countdowns and S3 keys.

**Cause.** Only some kinds of reply could say that they were given alone, and several said so only after a restart.

**Fix.** The header of every answer to a client, errors included, says whether the node is out of touch with its twin. After any query that was answered so, the client asks the other site whether that node has been replaced, and then asks its successor (`remote/away.go`). The locks' countdowns are also compared as listings are.

**What stays a list.** Whether a site on old disks has given an old answer depends on what the answer is, so `noteAlone` and `protectsOtherwise` still name kinds of reply. `servedAlone` is an allow-list, so a call that is missing from it is refused.
The date after which a revoked name may be used again is not checked. An old one gives a credential that is refused.

**Cost.** While the sites are apart, one more round of calls to the twin cell for each query that had none.

**Tests.** `TestH11_NoQuestionGetsAnOldAnswerWhileTheClientReachesASiteThatKnowsBetter`.
