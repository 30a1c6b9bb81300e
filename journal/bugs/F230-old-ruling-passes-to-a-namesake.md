# F230: A ruling by 0.6.0 can pass to another backup of its millisecond

Fixed.

**Found by** a model, by reading. The test below then showed it.

**How it shows.** Two backups of one source, which are no S3 objects, commit in the same millisecond and have the same lookalike. An officer rules on one under 0.6.0. After the upgrade that one is erased or expires, and the ruling counts for the other, as it did under 0.6.0.

**Cause.** Such a ruling names only a source and a date, and a tombstone keeps neither.

**What was tried.** Such a ruling counted only if the cell's audit trail had no removal from its source since its date. That passed the test, but also voided the ruling on an unrelated backup, and read the whole trail for each ruling. A removal's entry lacks the backup's date, so one expiry voids all of a source's rulings.
That comes to asking again for every ruling of 0.6.0. Officers would then have to repeat all rulings of their open cases, and a slip there is far likelier than this coincidence.

**Fix.** A ruling without an ID settles nothing, so officers rule again. A path that it ruled out is still not redacted until then, or a folder that was included later could take another person's file along.
This needs no format level, since a new ruling has an ID and counts on nodes of 0.7.0 too.

**Tests.** `TestF230_ARulingWithoutAnIDDoesNotPassToTheLastBackupOfItsDate` and `TestF230_WhatAnOldRulingSparedStaysUntilItIsIncluded`. J1's test demanded that such a ruling count where its date is one backup's, and now demands that it count nowhere.
