# T33: A site that lost its cell 0 forgot a failed rehearsal

Fixed. The nodes of cell 0 at both sites keep both sites' last results in their state folders.

**Who found it.** A tester of the operator's tools suspected it from the manual.

**How it showed.** After a failed rehearsal, east came back on older disks or new nodes. `status` and the metrics then had an earlier pass or nothing, which ended the alert.

**Cause.** Only that cell's log had the result.

**Fix.** Each node swaps its copies with the twin when it starts, after each result and every ten minutes (`status/rehearsal_copy.go`). The leader reports the later of the log's and its own, by a number that only grows, so a wrong clock pins none. A pass is not brought back into an empty log, since that cell has yet to be rehearsed.

**Test.** `TestOnlyARehearsalUndoesAFailedOne`, which fails without the fix.

**Cost.** A new call between nodes, a new field of a result, and the file `rehearsals` in the state folder (version 1).
