# TS2: A second cluster's archive erased the object that a first one had brought

Fixed in 0.9.0 where the first archive is retired. Open where it is not.

**Found by** a tester who attacked AR1's fix (a model).

**How it showed.** Two clusters that each had `dumps/db.sql` were moved into a third. The first archive was retired. The second import exited 0, and erased the only copy of the first one's object.

**Cause.** Only objects that had been put in the cluster were spared, so that a later archive could overwrite an earlier one's.

**Fix.** An imported object that no archive holds any more is spared too.

**Still open.** While the first archive stands, the object is only hidden, and the archive has it. It goes once that is retired. Nothing says which cluster an archive came from, so a later version cannot be told from a stranger's object. That needs a cluster's ID in the archive and in the record.

**Tests.** `TestTS2_AnImportOverwritesNoObjectWhoseArchiveIsRetired` and `TestKnownBug_TS2_AnImportOverwritesNoOtherClustersObject`.

**Cost.** Import a series of archives before you retire the earlier ones, or each changed object is refused.

A later tester showed a wider case on real processes: any archive's hold counts, so the cluster's own monthly archive turns this fix off. Only the hold of the archive that brought the object should count.
