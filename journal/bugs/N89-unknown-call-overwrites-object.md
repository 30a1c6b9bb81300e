# N89: an unknown S3 call overwrote its object

The manual says that a call which is not served gets `NotImplemented`. To check that, a script made every call in boto3's model of S3, and read the object back after each.
`UpdateObjectEncryption` got 200, and the object then held that request's body. Without versioning, its data would have been erased. `DeleteBucketMetadataConfiguration`
deleted an empty bucket, and several other new calls were answered as listings or as `CreateBucket`. No release had it.

S3 tells such calls from a plain put or delete only by a bare argument, as in `PUT /bucket/key?encryption`. versitygw routes the arguments that it knows, and passes over the others.
We had trusted it to refuse what the back end lacks. Neither suite of tests makes these calls.

The endpoint now lists the bare arguments that it serves, and refuses any other. A list of those to refuse would fail again with Amazon's next call.
Arguments with values are still passed over, since clients add their own.

The test is the step `N89` of `TestEndpoints`.

**Cost.** A call with a bare argument that the endpoint does not know is refused.
