# N51: a listing of versions started again

A page of `ListObjectVersions` goes on from a version's ID. If that version had been deleted meanwhile, the page began again at the key's newest.
We had thought that a repeat was harmless. A tester's script, which kept the newest two of eight versions and deleted as it paged, deleted all eight. No release had it.

The marker could carry the version's place, but versitygw's suite and some clients expect it to equal the ID. So an object's tombstone now keeps its order, and the
page goes on from there. A null version is named by its backup's ID in a bucket that has had versioning. If the place is unknown, as at a site that copied
only the tombstone, the answer is `InvalidArgument` and never a repeat. Uploads are listed by the same code.

The first fix called the first version of each later page the latest. It filtered a slice in the same statement that read its first element, and Go made the call first. versitygw's suite caught that.

The test is `TestN51_AListingGoesOnFromAVersionThatHasBeenDeleted`.

**Cost.** An object's tombstone keeps its order.
