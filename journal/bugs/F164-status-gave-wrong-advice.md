# F164: Status and the alerts were wrong about cells in trouble

Fixed.

**Found by** testers of the operator's tools (models).

**How it showed.**

- With most disks of a cell emptied at both sites, `status` advised waiting, and the runbook had no steps.
- With three state folders of a cell failed, it said that erasures work. No critical alert fired when too few marks stopped all backups.
- It could say both that restores go on and that some cannot.
- `CleanupStalled` could not fire at a site that had restarted alone.
- `accept-old --afresh` spoke only of backups, though cell 0 loses its erasure cases.

**Cause.** Each sentence or figure went by fewer facts than the nodes report. Only a running coordinator said that cleanup was held up, and none runs before a cell has met its twin.

**Fix.** `status` names the step for a cell with no leader at either site, and counts a node without its state folder as one that confirms no erasure. `TooFewMarks` is a new alert. A cell 0 with no coordinator counts as held up. `--afresh` says what goes.

**Cost.** Two more metrics.

**Test.** `TestStatusDoesNotAdviseWaitingForACellThatHasLostItsLogAtBothSites`, which also follows the runbook, `TestErasuresAreNotSaidToWorkWithThreeStateFoldersFailed`, `TestCleanupCountsAsHeldUpAtASiteThatRestartedAlone`, and a case in `alerts_test.yml`.
