# AR8: An import reordered backups, and split an edited job

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** The first cluster's clocks were put back between two backups, and between two PUTs. After an import `latest` and GET gave the older ones. A job that had gained a path counted as two.

**Cause.** The import ordered by date unless the archived order was within a second of that. It also copied tags that the first cluster had keyed.

**Fix.** An import keeps the archived order. Placing each backup by its date, and only moving it past its predecessor, was not chosen: two archives of one source would then disagree.

A backup with keyed tags is compared with its predecessor again. The overlapping series are replaced. The new tags of unread files go beside the old, which still count where the archive lacks the predecessor.

**Cost.** If the first cluster's orders were far ahead, the importing cell's go ahead too, and an imported backup is `latest` before the cluster's own that were made before the import, until the source's next backup.

**Test.** The tests `TestAR8_*`.
