# D19: A cell with exactly three replaced voters never started from old disks

Fixed. Four voters with their logs begin a life if every node of the cell has answered.

**Who found it.** The review of 0.4.0.

**How it showed.** Three nodes were replaced, and the cell went back to disks from before that. Every node ran, and `status` said to start more.

**Cause.** The old roster named three voters that had left the map. The poll wanted five of the seven, and the cell gave up its history only below four.

**Fix.** The fifth answer only guards against an old disk, and no more answers are to be had. The new life compares itself with its twin, or else with its marks, as any does.
Giving up the history would have needed the twin; this does not.

**Test.** `TestR16_OldDisksStartThoughThreeOfTheirVotersWereReplaced` never settles without the fix.

**Cost.** None.

**Attacked.** By reading only. Nothing came of it.
