# F360: A site was replaced through one on old machine images

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** West came back from images of whole machines and could not reach east, where three or five nodes were off. The operator's machine reached both, and its `list` said that west was behind. `site replace east` still exited 0 without `--accept-loss`. Nine acknowledged backups were gone, one of them locked, and `status` was healthy.

**Cause.** The survivor's marks had gone back with its images, and it could not see across the cut. The command asked the old nodes only whether they work and what they took alone, and never compared their history with the survivor's.

**Fix.** `ConfirmLost` asks every old node that answers how far it is, and then the survivor's nodes, as a listing does for an answer that was given alone (`remote/survivor.go`). It needs no leader at the old site. The command needs `--accept-loss` if the survivor accounts for fewer commits and removals, or lacks a lock, hold or case that both sites had. A restarted cell 0 must also have their policies, other changes to the map, and quotas.

**What failed.** At first a survivor that did not serve counted as lacking the locks. A tester (a model) found that one which had restarted seconds before was then called old, with the advice to add `--accept-loss`. The command now waits up to 30 s for it to serve, and otherwise exits 5.

**What is left.** If no old node answers the command either, nothing can tell: that is the limit on images of whole machines. A client of 0.6.0 makes no such check, and from format level 4 can replace no cell 0.

**Credentials, buckets, S3 keys and jobs.** 0.7.0 listed a survivor that lacks only one of those as a known issue, by reading. A test showed that three of the four were caught already: their audit entries count as protections, like a lock's.
Only a credential was missed. From level 4 the command asks the nodes of both cells 0 for digests of the serials that they know, and compares the sets.
A count would let one half-made credential hide a missing one. Making each issue a protection too would stop a site that lacks only a token from restoring.
An issue that exited 6 at the lost site can make the command ask for `--accept-loss`, if that site still answers and the survivor has restarted.

**Cost.** Two more rounds of questions, only if old nodes answer, of up to ten seconds each where some are silent.

**Tests.** `TestR8_ASiteIsNotReplacedThroughOneThatTheClientCanSeeToBeOld` and `TestR8_ASurvivorThatHasJustRestartedIsNotCalledOld`.
