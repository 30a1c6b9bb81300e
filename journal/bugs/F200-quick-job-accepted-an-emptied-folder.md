# F200: A quick job's empty backup let the full one turn empty

Fixed. No release had it in this form.

**Found by** a tester of the fixes to policies (a model).

**How it showed.** A quick job excluded all that a folder held, and was accepted as empty. A dump followed. The folder was then emptied, and the full backup exited 0, where 0.6.0 refuses it.

**Cause.** An empty predecessor was taken for an acceptance, whatever its patterns. The log held an upload only against its parent, and a small backup against nothing.

**Fix.** The log holds every backup against its series, however it comes in. If a folder had contents in the job's own last backup, and none in the other job's that came next, nobody has accepted the loss. A record from below level 3 has no patterns, so after an empty one the source's last backup counts, as in 0.6.0.

**Weighed.** Having each job accept for itself would refuse an accepted folder again after a pattern is dropped, as in [F118](F118-omissions-went-too-far.md).

**Cost.** If a folder is emptied right after a full backup, and that is accepted through a quick job, the full one needs `--allow-empty` once too.

**Tests.** The three in `lastgood/emptied_test.go`. The row on emptiness in `TestEveryWayInMeetsEveryGuardThatIsNotWaivedByName` covers small backups again.
