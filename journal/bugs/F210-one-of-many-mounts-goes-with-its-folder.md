# F210: One of many mounts goes unnoticed while jobs overlap

Open. It is what [F209](F209-overlapping-jobs-forgot-one-of-many-mounts.md) left.

**Found by** a developer (a model), while fixing that.

**How it shows.** A source has over 10 KiB of mount points, and two jobs that always overlap. A mount goes missing and its folder is removed too, or it is beyond the 2,048 that have digests. The backup exits 0.

**Cause.** A digest is recognized only by its folder. The sums that stand for the rest come only from the parent.

**Weighed.** A series' digests and sums also cover the mounts that it carried for other jobs, which may have been accepted since. Taking each one that is not found for a missing mount would give exit 7 for ever, as in [F118](F118-omissions-went-too-far.md). A fix needs a sum of the series' own mounts, kept apart.

**Test.** `TestKnownBug_F210_OneOfManyMountsGoesWithItsFolderWhileJobsOverlap`.
