# F60: A backup takes five minutes to fail beside a half-started twin

Fixed.

**Found by** a tester of the fixes to sites (a model).

**How it showed.** West was installed anew, and seven of its eight nodes ran, so its cell could not start. A plain backup took 303 s to exit 5, against 15 s with west down. 0.6.0 waits too.

**Cause.** A backup waits five minutes for a cluster that is only slow, which it takes one to be if all but two nodes of each cell answer. A blank cell starts only with all of them. The first guess, that the client clung to a node of west, was wrong.

**Fix.** A cell in which no node has a log counts as running only if all its nodes answer (`rebuild/count.go`).

**Cost.** None.

**Test.** `TestABackupFailsSoonBesideABlankTwinThatLacksANode`.
