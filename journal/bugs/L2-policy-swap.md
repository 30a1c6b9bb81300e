# L2: Replacing a policy expired what both the old and the new one kept

Fixed. Nothing expires that a waiting change would keep or lock, and the preview has the locks that follow an expiry.

**Who found it.** The review of 0.4.0.

**How it showed.** Under a short policy for all sources, a ten-year policy was set and the seven-year one removed, in that order. Four backups expired, and the preview had given 2037.

**Cause.** Changes took effect one at each look, in the order of the list, and each state in between was acted on. The preview showed only the last state.

**Fix.** `policy.Set.Planner` plans twice, by the rules in force and by those to come, and expires what both expire, at the greater age. A lock that is to come spares its backup. All changes that are due take effect in one change of the map.

**Tests.** `TestR17_NothingExpiresThatAPolicyInForceOrWaitingKeeps` (400 seeds, changes in any order), `TestR17_APolicyThatTakesEffectFirstExpiresNothingThatAWaitingOneKeeps`, `TestR17_APolicyWhoseRemovalIsWaitingExpiresNothing`.

**Cost.** A policy that is being lengthened or removed stops expiring up to one `policy-delay` sooner.

**Not enough.** Planning by the union of both sets of rules lets a policy whose removal is waiting expire what the preview shows as kept.

**Attacked.** A plan was applied day by day against its first preview, which found L28. By reading, an expiry that a cut had left undecided is cancelled, and no later plan takes it over. A waiting policy that 0.4.0 had set took effect after an upgrade, as previewed.

## A lock that passes on

When a period's locked backup expires while the period's next is younger than the lock, that one becomes the first and is locked. The preview did not list that lock.
The leader also set it up to an hour late, or not at all, since it planned a source again only after a new backup.

**Fix.** `Planner.Foresee` plays the expiries forward from when the rules will act, and plans again each time a lock can pass. Like all of the preview, that assumes no further backup, erasure or release.
The leader plans a source at every look while one of its locks may pass within the hour.

**Tests.** `TestR17_ThePreviewHasJustTheLocksThatWillBeSet` applies a plan day by day, and demands exactly the previewed locks. It showed that the end of a shrunk backup's `--keep` can bring a pass forward.
`TestR17_ThePreviewHasALockThatFollowsAnExpiry` has the first case, and `TestR17_ALockPassesToTheNextBackupAsPreviewed` whole nodes.

**What was rejected.** Keeping the first backup for a period longer delays every such expiry. Not locking the next needs a record of the periods that had their lock, and takes a lock away.
