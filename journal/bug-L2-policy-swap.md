# L2: Replacing a policy expired what both the old and the new one kept

Partly fixed. Nothing expires that a waiting change would keep or lock, but the preview can miss a lock that follows an expiry.

**How it showed.** Under a short policy for all sources, a ten-year policy was set and the seven-year one removed, in that order. Four backups expired, and the preview had given 2037.

**Cause.** Changes took effect one at each look, in the order of the list, and each state in between was acted on. The preview showed only the last state.

**Fix.** `policy.Set.Planner` plans twice, by the rules in force and by those to come, and expires what both expire, at the greater age. A lock that is to come spares its backup. All changes that are due take effect in one change of the map.

**Tests.** `TestR17_NothingExpiresThatAPolicyInForceOrWaitingKeeps` (400 seeds, changes in any order), `TestR17_APolicyThatTakesEffectFirstExpiresNothingThatAWaitingOneKeeps`, `TestR17_APolicyWhoseRemovalIsWaitingExpiresNothing`.

**Cost.** A policy that is being lengthened or removed stops expiring up to one `policy-delay` sooner.

**Not enough.** Planning by the union of both sets of rules lets a policy whose removal is waiting expire what the preview shows as kept.

**Attacked.** A plan was applied day by day against its first preview, which found L28. By reading, an expiry that a cut had left undecided is cancelled, and no later plan takes it over. A waiting policy that 0.4.0 had set took effect after an upgrade, as previewed.

**What is left.** When a period's locked backup expires while the period's next is younger than the lock, that one becomes the first and is locked. Nothing is lost, and the lock is no longer than the policy's.
On paper, keeping the first for a period longer delays every such expiry, and not locking the next needs a record of the periods that had their lock. Neither was built. Test: `TestKnownBug_L2_ThePreviewMissesALockThatFollowsAnExpiry`.
