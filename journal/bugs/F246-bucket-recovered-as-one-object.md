# F246: `recover` called a bucket back with one object

Fixed.

**Found by** a tester (a model), by reading.

**How it showed.** A step for `s3:*` restored the newest object of each bucket and exited 0. A rehearsal passed.

**Cause.** Each object is a backup. Keys that were written once each looked like one job whose paths had changed.

**Fix.** A step without `saved` fails with exit 2 for a bucket that has versions of more than one key, of any age.

**Cost.** A plan whose `'*'` takes in such a bucket now fails for it, and restores the rest. Passing over buckets was rejected, since the plan would exit 0 without data that it names.

**Test.** `TestF246_ABucketIsNotCalledBackWithOneObject`.
