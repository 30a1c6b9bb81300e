# F210: One of many mounts goes unnoticed while jobs overlap

Fixed in 0.8.0. It is what [F209](F209-overlapping-jobs-forgot-one-of-many-mounts.md) left. Release 0.7.0 fixed a part, as follows.

**Found by** a developer (a model), while fixing that.

**How it showed.** A source has over 10 KiB of mount points, and two jobs that always overlap. A mount goes missing and its folder is removed too, or it is beyond the 2,048 that have digests. The backup exits 0.

**Cause.** A digest is recognized only by its folder. The sums that stand for the rest come only from the parent.

**Weighed.** A series' digests and sums also cover the mounts that it carried for other jobs, which may have been accepted since. Taking each one that is not found for a missing mount would give exit 7 for ever, as in [F118](F118-omissions-went-too-far.md). A fix needs a sum of the series' own mounts, kept apart.

**Fix.** No new sum was needed. A series' sums come with its digests, and the client takes those whose folders lie in its named paths, since it walks all that they stand for. One that the present mounts do not explain gives exit 7 for its folder.

**What that left.** A record has sums for 16 folders, so with more named paths among its jobs a sum's folder may lie above them. Such a sum may cover another job's mounts, and is not taken: after one job had accepted a retired mount, the other would hand it back.

**Cost.** The sums in the answer to a `Begin`, at under a byte for each mount.

**Fix in 0.8.0.** A backup expects one record of mounts, that of its job's last backup, and takes all of its sums. Nothing is [handed back](F358-jobs-hand-a-retired-mount-back.md), so no sum has to be distrusted. The code that merged two records is gone.

**Tests.** `TestF210_OneOfManyMountsIsMissedThatGoesWithItsFolderWhileJobsOverlap` for the client, and `TestR24_AMachineWithMountsParksWithoutItsLastBackupsKey` for the nodes. With the real programs and 60 mounts, exit 0 became exit 7. `TestF210_OneOfManyMountsUnderManyPathsIsMissedThatGoesWithItsFolderWhileJobsOverlap` has the rest.
