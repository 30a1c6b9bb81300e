# F52: A multipart upload outlived its bucket

Fixed.

**Found by** a developer (a model), by reading.

**How it showed.** If an endpoint died between the removal of a bucket and that of its open uploads, they showed in the next bucket of that name for up to seven days.

**Fix.** Creating a bucket first ends such uploads. Ending them before the removal was ruled out, since a removal that is refused must change nothing.

**Cost.** Creating a bucket takes one more lookup, and for a new one a listing.

**Test.** `TestF52_ANewBucketHasNoUploadOfAnEarlierOne`.
