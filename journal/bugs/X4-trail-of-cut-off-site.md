# X4: What a site recorded while cut off is lost with it

Partly fixed. A client that reaches both sites now has the other record its restore; with the other site out of everyone's reach, no fix is possible.

**Who found it.** The review of 0.4.0.

**How it shows.** A site restores a backup while the link is cut, and is destroyed before it mends. The other's trail has no entry.

**Fix.** A site says when it could not copy a restore's entry, also in the seconds before it knows that the link is down. The client already checks such an answer with the other site, and now has that record the restore too, "by the client's word".
It waits a second at most, and goes on without. A client can only add an entry about a backup that it may read, as it could by restoring that there.

**Why the rest has no fix.** The first promise obliges a site to restore while the other is dead. Nothing can then reach the other, and the entry has one copy, which is destroyed. The client is the only other witness.
One that is faulty, or from 0.4.0, says nothing, and to keep entries at clients until some later command would make the trail depend on them. Searches, refusals and recovery credentials at a lone site are lost in the same way.

**Cost.** While the link is cut, a restore takes one more call, and ends up with an entry from each site.

**Tests.** `TestARestoreAtASiteThatIsCutOffIsRecordedAtTheOtherIfTheClientReachesThat` fails without the fix. It is the earlier test of this bug.
`TestKnownBug_X4_ASiteThatRestoredWhileCutOffIsDestroyed` now has the other site down, and is expected to fail.
