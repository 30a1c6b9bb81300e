# F169: A narrowed refill stuck for a week after three disks had been swapped

Fixed.

**Found by** a tester of the fixes for sites and disks (a model).

**How it showed.** V6 again: west stayed at 77 of 80 packs with all twelve nodes up.

**Cause.** Widening is a merge. A cell merges nothing while three nodes may be on the wrong disks, since the right ones would lack the new shards.

**Fix.** A refill then widens those packs that the twin says it has in full. If the right disks do return, the twin gives them again.

**What failed.** The first try asked the twin by the narrowed pack's own ID, which only this site knows.

**Cost.** One call across the link for each such pack.

**Test.** `TestARefillWithThreeNewDisksWidensOnlyWhatTheTwinHas`.
