# AR8: An import reordered backups, and split an edited job

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** The first cluster's clocks were put back between two backups, and between two PUTs. After an import `latest` and GET gave the older ones. A job that had gained a path counted as two. A writing took only the quick job of two that 0.6.0 had run on one path.

**Cause.** The import ordered by date unless the archived order was within a second of that. It also copied tags that the first cluster had keyed. All of 0.6.0's records of one series were one line, of which a writing took the last.

**Fix.** An import keeps the archived order. Placing each backup by its date, and only moving it past its predecessor, was not chosen: two archives of one source would then disagree.

A backup with keyed tags is compared with its predecessor again. The overlapping series are replaced. The new tags of unread files go beside the old, which still count where the archive lacks the predecessor.

A writing also takes each backup of such a line that leaves out less than all later ones, by the filters that the nodes have read from the manifests.

**Cost.** If the first cluster's orders were far ahead, the importing cell's go ahead too, and an imported backup is `latest` before the cluster's own that were made before the import, until the source's next backup.

**Test.** The tests `TestAR8_*`.
