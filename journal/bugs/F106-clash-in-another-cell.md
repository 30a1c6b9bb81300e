# F106: A parked name got no clash mark if its rival was in another cell

Fixed. It needs level 3.

**Found by** a tester (a model), by reading.

**How it showed.** A source had backups in two cells. A name that was parked in one, with other bytes in the other, was committed with no mark and no entry in the trail.

**Cause.** Its commit asked only its own cell.

**Fix.** It asks the others too. It waits for no reservation there, or two parked rivals would wait for each other for ever.

**Cost.** Up to 4 s for a batch, if such a cell does not answer.

**Tests.** `TestR24_AParkedNameClashesWithARivalInAnotherCell`.
