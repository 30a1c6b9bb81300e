# D20: A current learner kept a lone site from electing a leader

Fixed. The voters copy the learner's state, and begin a life from that.

**Who found it.** The review of 0.4.0.

**How it showed.** The twin was gone, the seven voters had old disks, and the eighth node had its own. No leader was elected, with or without a forced start.

**Cause.** No vote went to a log behind what the learner had committed. No voter could reach that, and only the twin could let the learner drop it.

**Fix.** If the best log is on a node that cannot lead, the voters copy its state before they start. To ignore the learner would have been simpler, but in a cell
of sixteen the nine learners can hold whole backups of which only their logs know.

A node's commit index used to reach its disk only with the next entry. So after a power cut the learner's state lacked the last command of an idle cell, as did what a cell
without a leader told its twin. It is now written by itself after 0.3 s (`TestR16_ANodeWithoutALeaderKnowsTheLastCommandOfAnIdleCell`).

**Test.** `TestR16_VotersOnOldDisksCopyACurrentLearner` never settles without the fix. It has the learner restarted, and running.
One case of `TestR8_AHistoryIsGivenUpOnlyIfItCanNeverHaveALeader` demanded that this learner drop its history. It now demands that it does not.

**Cost.** One more call between nodes, `cell.Lend`. One more sync on each node whenever the log falls idle.

**Attacked.** By reading only. Nothing came of it.
