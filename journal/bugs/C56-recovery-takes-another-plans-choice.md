# C56: A new plan restored the backup that another plan had chosen days before

Fixed. A recovery keeps only to its own choices, and learns from others just what is in place.

**How it showed.** Found by a tester of the client. A drill failed for one source, and its folders were cleared. Another plan then restored the drill's old backup to the same place, and exited 0.

**Cause.** A journal took over every finished record of the others, also the one that stands for a choice.

**Fix.** `Journal.Own` in `recovery/journal.go`. If the other recovery's files are still there and a newer backup exists, the source fails and nothing changes, as the manual says.

**Cost.** A plan fails a source that another recovery has brought back from an older backup.

**Test.** `TestANewPlanDoesNotTakeAnotherPlansChoice`.
