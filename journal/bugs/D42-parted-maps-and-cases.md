# D42: After both sites went back, a returning map lifted a hold, and a returning case stayed at one site

Fixed. Maps and cases whose histories have parted are merged wherever they meet, and a running cell 0 takes up its twin's cases.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** As in [D30](D30-twin-ahead-of-running-cell.md), both sites went back to images of whole machines and served, and then one got its own disks again.

- A hold on a source was acknowledged meanwhile. West returned with a map of the same version, which had changed a quota. Neither site then listed the hold, and `erase` succeeded.
- If the returning map had a higher version, only the site that kept running listed the hold.
- A case or a credential that only the returning disks had stayed unknown at the running site until that started again.
- So did the entries of its own audit trail that came back in the twin's copy. None of its later entries could then be copied.

**Cause.** Maps were compared by version, and versions are used again after a log has gone back. One of two maps was then chosen, and [P18](P18-stray-map-passed-for-current.md)'s fix forced it on every cell.
That is right for a stray, but here both were acknowledged. `watchTwin` read only the summaries of backups, and of two openings of one reference each site kept its first.

**Fix.** A map has a lineage: for each life of a cell 0 that changed it, the last version which that made. A life never forks, so this says exactly whether one map has all of another's changes.
If neither has, `settings.merge` makes a third. It is a pure function, and every node, cache and log applies it, so no step waits for another and no node ever drops a hold for want of a later version.

| Part | Changed in one history | Changed in both |
| --- | --- | --- |
| Holds on sources | That history's | All that either has. A hold that one had released comes back, and can be released again. |
| Revocations | All of both | All of both |
| Policies | That history's | Each on which they differ stays, and [keeps every backup](L43-merge-dropped-a-policys-removal.md) |
| A quota | That history's | The larger, or none |
| Nodes and cells | That history's | Those of the history that has replaced a site, or has more cells, or has added more nodes |

A `hold --source` that is told that its hold stands already counts as a change to the holds, or a returning release would lift it.
A reference that was opened in both histories is one case with the paths and sources of both, and a closing ends only the openings that it has searched for.
Whenever cell 0's leader reads its twin's summaries it also reads its cases and credentials, and logs those that would change its own.
Every leader also asks for [its site's seal](A17-rewritten-trail-adopted.md) on the twin's copy of its trail, and ends the cell's life if it lacks that entry. If both histories had written entries, the next life records `trail-forked`.

**Tests.** In `histories`: `TestR16_AReturningMapLiftsNoAcknowledgedHold` and those after it, and the seeded `TestR16_PartedHistoriesMeetWithAllThatEitherAdded`, which varies the changes, the cells, the site, and which nodes return in what order.
`settings/merge_test.go` lets four logs change, go back and meet, for 2,000 seeds.

**Cost.** About 15 bytes of the map for each life that changes it, up to 1,024, and 20 for each quota. Calls that compare maps carry the first. The commands about maps and cases have a new version.
Cell 0's leader reads the twin's cases and credentials every two minutes. A repeated hold logs a map.

**Limits.** Two histories that both added nodes have given the same IDs to different ones, so only one's stay. A map from before this fix has no lineage, and is ordered by its version among its like.

**Attacked.** The first form of this fix caused [D50](D50-config-brought-back-a-policy.md), [L43](L43-merge-dropped-a-policys-removal.md) and [L45](L45-repeated-hold-undid-a-release.md), and left [L44](L44-client-listed-a-lost-map.md).

**Rejected.** Having the first site's cell 0 make the merged map. The returning site would serve by its own until both had opened.
