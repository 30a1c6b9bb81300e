# F355: A series' own sums brought back a retired mount

Fixed. No release had it.

**Found by** a tester of the fixes (a model).

**How it showed.** One job saved a folder of 80 mounts, and another the folder above, with the mounts excluded. After the first had accepted a retired mount, both exited 7 on every run.

**Cause.** [F210](F210-one-of-many-mounts-goes-with-its-folder.md)'s fix took a series' sums if their folder lay in its paths. Those may only carry another job's mounts, or be older than that job's acceptance.

**Fix.** A sum is taken only if the job walks every mount in its range that is still there, and the parent's paths neither hold its folder nor lie in it. With a third job between two that both save the mounts, [F358](F358-jobs-hand-a-retired-mount-back.md) remains.

**Cost.** F210 stays open where the parent's paths are nested with the folder, or the job excludes some of the mounts.

**Since 0.8.0** a job goes by its own record alone, so this fix and its cost are gone. One job's acceptance no longer serves another.

**Test.** `TestF355_EachJobAcceptsARetiredMountOnce`.
