# N16c: One removal was in the audit trail twice

Fixed. A moved entry whose event the trail has already becomes a `trail-repeat`.

**How it showed.** In seeds 6101, 8004 and 8009 of the recorded check, disks went back and then forward again. The trail then had two entries for one erasure, expiry or change of a setting.

**Cause.** The home records a removal, and its disks are set aside before the twin has copied that entry. The old disks get the event from the twin's record of the decision, record it, and the twin copies that. The own disks return, take the twin's copy, and move their own last entries to the end. Both are now there.

**Fix.** As entries are moved, each is compared with those that were taken in their place, in all but its number and its link. A match gets the action `trail-repeat`, and a detail that names its own action and the entry that has it. This holds for commands of version 5, so a log of 0.5.0 replays as it did.

| Weighed | Why not |
| --- | --- |
| Drop the second entry | `audit verify --since` must put the moved entries back where they stood, to find the hash that an earlier check saw. The mark can be undone for that, and a dropped entry cannot. |
| Hide it in the reader | The reader would have to remember every event, since the note of a move comes last. An export could no longer be verified. |
| Match by backup and action | Two officers may each have erased it, in two histories. Both acts belong in the trail. |

The high-water marks know a lock by its entry's digest, at or after its number. The twin's entry may have a lower number, so a repeat still counts for them.

**What is left.** Repeats that 0.5.0 recorded stay as they are.

**A bug of the fix.** If a repeat and its original were both moved again, a check that had ended between the two moves reported a difference. The check now leaves the mark on an entry whose original has moved with it: `TestN16c_ACheckHoldsAfterARepeatAndItsOriginalHaveMovedAgain`.

**Cost.** The trail has a new action, and each moved entry is compared with the others. No time was measured.

**Test.** `TestAChangeThatTwoSetsOfDisksHaveRecordedCountsOnce` counts two expiries without the fix. It also verifies against a check from before the move.
