# F350: A drill on another cluster passed for the recovery

Fixed.

**Found by** a tester of the clients (a model), by reading. A developer (a model) reproduced it.

**How it showed.** A plan was run against one cluster, and did not finish. Run against another, it counted a source as back and exited 0, while that folder had the first cluster's files.

**Cause.** The journal did not name its cluster. A backup that the cluster does not know was taken for one that had been erased since it came back.

**Fix.** The journal names its cluster, and a try with another exits 1 unless it has `--restart`. A journal of an earlier release is taken to be of the cluster that next uses it.

**Cost.** One line in the journal for each try.

**Test.** `TestF350_ADrillOnAnotherClusterBringsNoSourceBack`.
