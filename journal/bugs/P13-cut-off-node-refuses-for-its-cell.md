# P13: A node that had lost its leader refused a change for its whole cell

Fixed. Such a node ends only its own try, and the client goes on to a cellmate.

**Who found it.** It turned up while the first fixes were made; who saw it was not recorded.

**How it showed.** The link between a leader and one follower was cut for 12 s. A redaction that the follower was driving exited 5 with "cell 1 has no leader", although seven nodes had one.

**Cause.** After 4 s of any trouble the driver proposed a final refusal, which was logged when its link mended.

**Fix.** A failure to read its own cell is never a ground for a refusal, and a node without a leader proposes none.

**Test.** `TestANodeThatLosesItsCellMidwayRefusesNothingForIt`.

**Cost.** None: a cell that has truly lost its leader could not log the refusal either.

**Attacked.** A node that reached its cell and the twin, but no cell 0, refused an erasure for its whole cell, since it could not confirm the map. As leader it let nothing expire.
It now asks its cellmates to confirm the map for it, once its own try has failed or taken 2 s. `TestNodesThatCannotReachACell0StopNoErasureAndNoExpiry` fails without that.
