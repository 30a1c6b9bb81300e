# AR2: An import brought an erased backup back as its redacted copy

Fixed for archives that are written at format level 5. Open for earlier ones (`TestKnownBug_AR2_*`).

**Found by** a tester who acted as a hospital's administrator (a model).

**How it showed.** Backups moved in two archives. In between, the new cluster erased one, and the old one redacted it. The second import exited 0, and the erased backup's other files restored again.

**Cause.** A redacted copy has a wholly new ID, and an import looked only for that.

**Fix.** An archive carries each copy's forebears, which the writer's cell finds in its tombstones. An import is refused if any of them was erased here, other than by the redaction that leads to this copy. The importing cluster notes the line in keyed records before the commit. So it also refuses the original, or a sibling, of an imported copy that it has erased, and its own archives carry the line on.

Giving an imported copy an ID from its first original would have needed no record. But the original and the copy would then have passed for each other, as "present". A table in the catalog would have needed its own copying to a replaced site, which keyed records have.

Archives of 0.8.0 lack the line, and nothing in them ties a copy to a tombstone. An original and its copy that are both in the cluster stay two backups, as before.

Two ways to cover them were weighed, and neither has been built. A copy has its original's source and date, but a tombstone keeps neither, so the importing cluster would need a record for every imported backup, and would still know nothing of what it had erased before. And to refuse every redacted copy without a line would keep out all that a hospital has ever redacted, just when its archive is the only copy left.

**Cost.** Level 5. Each imported backup takes one more call, and a redacted copy a change of records. A writing that has a redacted copy makes a node read all of its cell's records once.

**Test.** `TestAR2_NoCopyOfAnErasedBackupIsImported` and `TestAR2_ALineageOutlastsAMoveThroughAThirdCluster`.
