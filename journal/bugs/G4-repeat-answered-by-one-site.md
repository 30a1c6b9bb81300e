# G4: A repeat got 200 from one site's state

Fixed.

**Found by** a tester of the S3 endpoint (a model). The link failed during a completion. The repeat got 200 at west, while east went on serving the old bytes.
The link failed while a hold was being lifted. Placing it again got 200 at east, and the release took effect afterwards.

**Cause.** The endpoint answered "it is so already" from a read. A read shows what is still undecided while the other site is away. `CreateBucket` did the same.

**Fix.** A hold, a release and a new bucket always go through both logs. A repeated completion has the version's home do all that comes before a commit is acknowledged.
Below level 3 the home refuses a hold that stands, and the endpoint takes that refusal for a success once both sites have answered.

**Cost.** Such repeats take a trip between the sites, and get 503 while one is away. Those of holds and buckets leave an audit entry.

**Tests.** `TestG4_*` in `internal/node/tests/objects`, and the step "a site is away" of `TestEndpoints`.

**A bug of the fix.** Each repeat of `CreateBucket` became a change at both sites, and rclone sends one as it starts. A tester of the fix (a model) saw some of 400 such clients fail. An endpoint's repeats now share a change: `TestG4_ACrowdThatCreatesABucketAgainSharesTheChanges`.
