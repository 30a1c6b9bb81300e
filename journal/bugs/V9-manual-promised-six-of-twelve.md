# V9: The manual promised backups with any six of twelve nodes down

Fixed. The manual was wrong, and the system is unchanged.

**Found by** a tester of storage (a model).

**How it showed.** Four voters went down together, and backups exited 5.

**Cause.** The sentence counted the nodes that a pack needs, and left out that only seven vote.

**Why no system keeps that promise.** If any six nodes could commit, two halves of a cut cell could both do so. Quorums must overlap, so five is the most that twelve can lose at once.

**Fix.** `docs/storage.md` states the real bound: any three at once, or six in turn. Eleven voters would raise three to five, and make every commit wait for six disks in place of four. That was not tried.

**Cost.** None in speed, space or formats, since no code changed. What operators can count on is less than the manual had said: a cell of twelve takes no backup after four of its voters fail together, until one returns. So no host or rack should hold more than three of a cell's voters.

**Test.** `TestR16_NodesThatAllMissedALockDoNotServeWithoutIt` confirms a change with five nodes down in turn. No test was added for the manual.
