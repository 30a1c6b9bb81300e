# F266: A cell whose cleanup cycle was ahead of its site's was never swept

Fixed.

**Found by** a tester of the core (a model), on real processes.

**How it showed.** West was refilled from empty disks, so its cycles began at 1 again. Its cell 1 then got its earlier disks back, at cycle 41. `gc --wait` exited 0 and left that cell's erased chunks. Its large backups hung, and parked ones were not committed.

**Cause.** Cell 0 asked for the other cells' cycles only when it started. A cell answers the sweep of a past cycle as done, and no cell answers a claim under an epoch that it has not reached.

**Fix.** Before each cycle cell 0 asks every cell for its number, and skips to the highest. A `gc` that waits then counts its two cycles anew. A cell that starts ahead of cell 0 asks for cycles at once.

**Cost.** One more call to each cell for each cycle.

**Test.** `TestR16_ASiteGoesOnFromTheCycleOfACellThatIsAhead`. The tester's script passes too.
