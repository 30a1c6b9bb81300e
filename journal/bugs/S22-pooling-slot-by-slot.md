# S22: One pack could hold up a node's repairs for minutes

Fixed. A node asks the twin for the pieces of 32 slots at once.

**Who found it.** A developer who ran the simulation and the history check.

**How it showed.** After most of a cell's disks had gone back, [`bench history`](../wider-simulation.md) five times waited 100 s or more for health. Some nodes logged nothing, and then failed on one pack.

**Cause.** For each slot that the twin could not give, a node asked for the twin's pieces, one after the other. A full pack that the twin has reclaimed takes 4,096 crossings of the link: 90 s at 20 ms.
That is from the logs and the code. No such node was watched from inside.

**Fix.** In `RecoverChunks`.

**Test.** `TestPoolingAWholePackTakesNoCrossingForEachSlot` fails without it.

**Cost.** More calls at once between the sites, for a pack that neither can read.
