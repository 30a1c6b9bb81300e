# F360: A site was replaced through one on old machine images

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** West came back from images of whole machines and could not reach east, where three or five nodes were off. The operator's machine reached both, and its `list` said that west was behind. `site replace east` still exited 0 without `--accept-loss`. Nine acknowledged backups were gone, one of them locked, and `status` was healthy.

**Cause.** The survivor's marks had gone back with its images, and it could not see across the cut. The command asked the old nodes only whether they work and what they took alone, and never compared their history with the survivor's.

**Fix.** `ConfirmLost` asks every old node that answers how far it is, and then the survivor's nodes, as a listing does for an answer that was given alone (`remote/survivor.go`). It needs no leader at the old site. The command needs `--accept-loss` if the survivor accounts for fewer commits and removals, or lacks a lock, hold or case that both sites had. A restarted cell 0 must also have their policies, other changes to the map, and quotas.

**What failed.** At first a survivor that did not serve counted as lacking the locks. A tester (a model) found that one which had restarted seconds before was then called old, with the advice to add `--accept-loss`. The command now waits up to 30 s for it to serve, and otherwise exits 5.

**What is left.** If no old node answers the command either, nothing can tell: that is the limit on images of whole machines. Nodes do not tell of the records that cell 0 alone keeps, so a survivor passes that lacks only an issued credential's record, a bucket, an S3 key or a job. A client of 0.6.0 makes no such check. An `--accept-loss` that overrides only this check is not in the audit trail as `accept-loss`, since the survivor sees no loss.

**Cost.** Two more rounds of questions, only if old nodes answer, of up to ten seconds each where some are silent.

**Tests.** `TestR8_ASiteIsNotReplacedThroughOneThatTheClientCanSeeToBeOld` and `TestR8_ASurvivorThatHasJustRestartedIsNotCalledOld`.
