# F122: A redacted copy outlived another history's erasure

Fixed. It left [F122a](F122a-other-historys-copy-has-gone.md).

**Found by** a tester (a model), by reading. The test below then showed it.

**How it showed.** Both sites went back to images of whole machines. One history erased a backup, and the other redacted it. After they met, the copy was restored at both sites. After two redactions, each copy had the files that the other had removed.

**Cause.** A comparison takes any two tombstones of one ID as equal, and a copy is a backup with an ID of its own.

**Fix.** After a comparison, each cell asks its twin how it removed the backups that it has itself redacted (`cases/forks.go`). It erases its copy, or redacts from it all that the twin's copy lacks. These are ordinary changes, so they respect locks and holds, wait out leases, and enter the audit trail.

Removing the copy while the records are adopted was rejected. It would need its own checks of locks and leases, and a state machine cannot compare trees.

**Cost.** It needs level 3. A leader reads its cell's records once more after each comparison, and once when it takes over a cell that has had one. Two redactions leave two equal copies.

**Test.** `TestF122_ACopyKeepsNothingThatAnotherHistoryErased`.
