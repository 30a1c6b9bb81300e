# L51: A late copy of `accept-old` covered a loss that had shown since

Fixed. The word names the marks that the cell was behind when it was given, and covers no higher ones.

**Who found it.** A developer, by reading. It was shown on whole nodes with a repeated call, and not on real processes.

**How it showed.** East lacked one backup by its marks, and was opened while west was down. West returned on old data too, with marks that counted an erasure, and both closed.
A second copy of the same request then opened them, and the erased backup could be restored.

**Cause.** The request had no ticket, and the node worked out the loss as it arrived. A restart ends a node's connections, so a copy can act only in the life that it was sent to.

**Fix.** The client first asks what the cell lacks, and sends those marks with the word. If the cell has learnt of more by then, it refuses, and a client that still waits asks again.

**Test.** `TestR18_ALateCopyOfAcceptOldCoversNoLossThatHasShownSince` fails without the fix.

**Cost.** One more call to each cell that needs the word, and three new fields. A client of an earlier release names no marks, and its word holds as before.
