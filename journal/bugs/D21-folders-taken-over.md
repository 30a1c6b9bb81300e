# D21: A second cluster, or a second cell, took over folders in use

Fixed. A node refuses another's folder before it writes, and new hardware may not overlap a node's folder.

**Who found it.** The review of 0.4.0.

**How it showed.** The configs of a second `init` started on the first cluster's disks. They were healthy, listed its backups and could open none. And `cell add`, run twice with one
file, made a cell that cannot be removed on the folders of another.

**Cause.** Only the cached map named the cluster, and it was not written until the map first changed. The folder's tag named it too, but was overwritten unread.
New hardware was compared with the cluster by ports alone.

**Fix.** The cached map is written at the first start, and the tag also names the node. Both are read before any write. In a folder whose tag names no node, the log says whose it is, so the log
now opens before the keys are moved. `node add`, `node replace`, `cell add` and the replacements use the plan's test of overlap against every node that stays.

**Not covered.** A folder of 0.3.0, which has no tag, whose map never changed.

**Tests.** `TestANodeWritesNothingToTheFolderOfAnotherNodeOrCluster` and `TestNewHardwareMayNotUseTheFolderOfANodeThatStays`. Both fail without the fix.

**Cost.** `node replace` no longer takes the old node's own folder. A node whose disk was swapped needs no command.

**Attacked.** A config that had lost its `key_dir` was not refused: [D40](D40-key-dir-dropped.md).
