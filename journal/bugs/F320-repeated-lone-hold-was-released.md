# F320: A hold on a source was taken for a repeat of one that had been released

Fixed. It needs format level 3.

**Found by** a tester of the operator's tools (a model), by reading. The test below then showed it.

**How it showed.** West took a hold on a source in a cut. The link came back for a moment, east made it an ordinary hold, and its release exited 6. The officer placed it again at west, which exited 9. Once the sites met, the backup could be erased. Another officer would have been told that the hold stood already.

**Cause.** The fix of [F181](F181-standing-hold-was-released-elsewhere.md) assumed that no release can have seen a lone hold. That is true of one on a backup. One on sources enters the map, and can be released, before each cell has ended its row.

**Fix.** A site alone takes every hold on sources as a new placing. It ends the same officer's earlier rows that the twin is not known to have, so that repeats use up no room.

**Weighed.** A release could wait until every cell has the map that took the hold over. But a cell on old disks takes its row up again, and would make the same mistake.

**Cost.** Each repeat has an entry in the audit trail, a new date, and a small row that stays. A second officer's hold of that name exits 9 and is listed, where it exited 1. `TestH1_TwoOfficersHoldsOfOneNameBothStand` now expects that.

**Tests.** `TestF320_ARepeatedLoneHoldStandsAlthoughTheFirstWasReleased` and `TestF320_SoDoesAnotherOfficersHoldOfThatName`. `TestF320_RepeatsInOneCutLeaveOneHold` guards the room, and passes without the fix.
