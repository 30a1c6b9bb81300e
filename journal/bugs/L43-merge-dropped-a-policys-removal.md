# L43: Merging two maps dropped a policy's removal, and backups expired

Fixed. If both histories have changed policies, each on which they differ keeps every backup until it is set again or removed.

Found by a tester of the fix of [D42](D42-parted-maps-and-cases.md), which caused it. No release had it.

**How it showed.** Both sites went back to images in which a harsh policy was waiting, and the operator undid it. West's own disks returned, on which it had come into force. Three of five backups expired.

**Cause.** The merge kept the policy of whichever history had one, since a backup stays while any policy keeps it. But a source with no policy keeps everything.
Merging by name was wrong too: one history may add a harsh policy beside a long one, while the other removes the long one.

**Fix.** The policies are one part of the map. Where both have changed it, no choice is safe, so each policy that differs stays with its sources and locks, and keeps all for 200 years.

**Test.** `TestR17_AMergeLetsNothingExpireThatEitherHistoryKeeps` in `settings` plans backups under 2,000 random pairs of histories and their merge.

**Cost.** Those sources grow until an operator acts. `policy list` shows it, and the nodes log a warning at the merge. A policy that one history had removed locks new backups until then.

**If only one history changed them,** its policies apply at once. They were acknowledged and have waited out their delay, and a new one would hold back the locks that they owe.

**Rejected.** Having such a policy wait out a new delay. Three days later it would expire backups under rules that the operator had withdrawn.
