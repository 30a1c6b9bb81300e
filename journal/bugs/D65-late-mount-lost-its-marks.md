# D65: A state disk that was mounted under a running node lost its marks

Fixed. A node that finds another mark at its path leaves it alone, and starts again.

**Who found it.** A tester of the fix of [T29](T29-remounted-state-disk.md), which caused it.

**How it showed.** East started on old data disks, with its state disks not mounted and west down. The operator mounted them, and restarted the nodes 7 seconds later. An erased backup then restored.

**Cause.** The node wrote the mark that it had in memory over whatever file had the path.

**Fix.** `Mark.Check` writes through the old descriptor, and sees whether the path still leads to it ([D66](D66-mount-with-an-equal-mark.md)). The restart reads everything in the folder afresh, the mark of recovery credentials too, which the first fix had missed.

**Tests.** `TestR16_AMarkTellsOfAnotherAtItsPathAndLeavesThatAlone` fails if the node writes to the other file, and `TestR16_ANodeStartsAgainWhenItsStateFolderIsAnother` if it runs on.

**Cost.** None.

**Not taken.** Keeping the higher of the two marks. The node would go on serving from old disks, and would overwrite the other files in the folder.
