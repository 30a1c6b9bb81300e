# F261: An `accept-old` on old disks stood in for silent nodes

Fixed from format level 3.

**Found by** a tester of the fixes to sites (a model), by reading. The test showed it; it was not run on real processes.

**How it showed.** East's disks were copied while an `accept-old` stood. A lock was later confirmed with five of twelve nodes down. Those five then started alone on the copies, and listed the backup without its lock.

**Cause.** An operator's word in the log excused all marks that were not shown. The copies never learn that the word has ended.

**Fix.** The word excuses silent nodes only in the life in which it was given. The node that took it keeps that in memory, and says so with its mark. The losses that it named stay accepted across restarts.

**A wrong guess.** The test first kept the five nodes' own disks. They then could not elect a leader, since their last log had given their votes away.

**Cost.** A lone cell that restarts with too few marks needs the command again. It cannot tell that restart from the case above.

**Test.** `TestR16_AnAcceptOldOfAnEarlierLifeDoesNotStandInForSilentNodes`.
