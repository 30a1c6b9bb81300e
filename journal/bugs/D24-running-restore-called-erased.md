# D24: A running restore was told that its live backup had been erased

Fixed. A site says "no such backup" to a restore, running or not, only if the other site cannot know better.

**Who found it.** It turned up while the first fixes were made; who saw it was not recorded.

**How it showed.** East returned on images from before a backup, out of west's reach. A restore of that backup which was running there exited 4, "was erased", and removed what it had fetched.

**Cause.** A cell that is alone turns a denial without a tombstone into exit 5. Lease renewals and reads skip the look at the twin, and with it they skipped that rule.

**Siblings.** Each gave exit 4 for a backup that existed.

| Case | Now |
| --- | --- |
| The old disks held the backup's upload, and timed it out. That left a tombstone. | An abort that the twin has not logged proves nothing: exit 5. |
| The twin had logged an erasure that the home had not, and the link was cut. A new restore exited 5 there, and a running one 4. | Both exit 5. |

**Fix.** `node/alone.go`, `catalog.KnownAbsent`, and `UnlessInDoubt` in the gateway's lease and read.

**Tests.** `olddisks/unsure_test.go` has one for each of the three cases. They fail without the fix.

**Cost.** A restore that is pinned to the twin stops for an erasure up to a second later.
