# D10: A replaced site that still ran restored erased backups

Fixed. A node that is out of touch with its twin has the client check each answer and each lease with the other site.

**Who found it.** The review of 0.4.0.

**How it showed.** The link was cut, east was replaced, and a backup was erased. A client with the old map restored it from the old east, though it reached every node.

**Cause.** Only a cell that had restarted marked its answers as given alone. Lease renewals were never marked.

**Fix.** Each node calls its twin once a second, and the twin answers only with its quorum and only a node that is still in the map. Four seconds after the last such
answer the node marks its answers, renewals included. The client then asks the twin's nodes, learns the new map from them, and drops the old site.
In a cluster that has ever lost a node, a node acknowledges no erasure in its first 9.2 seconds, by when the last unchecked lease has ended.

Whether the twin is known to be down would not do as the test: an idle follower has never called it.

**Test.** `TestR8_AReplacedSiteThatStillRunsRestoresNoErasedBackup` in `node`, with a new restore, a running one and a listing.

**Cost.** One small call and one read barrier a second for each node. During an outage each listing and restore asks the other site's nodes, which takes a second or more once if they are silent.
A client of 0.4.0 checks listings and the start of a restore, and not its renewals. A client that reaches only the replaced site cannot be helped: that is X1.

**Attacked.** The old site denied later backups ([D27](D27-replaced-site-denies-new-backups.md)), and the check took an undecided removal for final ([D36](D36-unconfirmed-removal-taken-for-final.md)).
