# TS2: A second cluster's archive erased the object that a first one had brought

Fixed in 0.9.0.

**Found by** a tester who attacked AR1's fix (a model).

**How it showed.** Two clusters that each had `dumps/db.sql` were moved into a third. The first archive was retired. The second import exited 0, and erased the only copy of the first one's object.

**Cause.** Only objects that had been put in the cluster were spared, so that a later archive could overwrite an earlier one's.

**The first fix** spared an imported object that no archive held any more. A later tester showed that any archive's hold counted, so the cluster's own monthly archive turned it off. While the first archive stood, the object was hidden, and went once that was retired.

**Fix.** An import notes the fingerprint of the cluster that sealed the archive, in the archive's record and in each backup's. An object overwrites only one from the same cluster, which that cluster had overwritten too, and only while an archive holds it. The other order lost data too: the older of the two clusters' objects was imported as hidden, with exit 0. That is refused as well. An object behind a newer one that was put in this cluster is still imported as hidden, as after a disaster whose clients have gone on writing.

To count only the hold of the archive that brought the object would have needed no new field. But it leaves the loss while that archive stands, and refuses March's object once January is retired, although February has it too.

**Tests.** `TestTS2_*` in `internal/node/tests/archives`.

**Cost.** Level 5. Below it, and over objects that were imported below it, no import overwrites anything. Import a series of archives before you retire the earlier ones, or each changed object is refused.
