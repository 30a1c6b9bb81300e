# D54: A lock that was acknowledged as the link failed was never marked

Fixed. A change to a lock, a hold on a backup or a case exits 0 only once both sites' marks cover it, and otherwise 6.

Found by a tester of the fix of [D44](D44-marks-miss-locks.md).

**How it showed.** The link failed during the last round trip of `lock`, which exited 0. East then started on older data folders with its marks intact, west was replaced, and the backup was erased.

**Cause.** A mark counts only an entry of the trail that both sites have, and the change was acknowledged even if the copy failed.

**Fix.** The acknowledgement waits for the copy and for the marks. All but two nodes of each cell must have raised theirs or, with more of them down, four. A start hears five voters, so it meets one of any four.

**Tests.** `TestR16_NoProtectionIsAcknowledgedUnmarked` loses the copy, and the calls that raise the marks. `TestR16_AProtectionNeedsNoMoreNodesThanAQuorum` has three nodes down at each site.

**Cost.** A link that fails at that step gives exit 6 for a change that is made. While the twin's copy of the trail differs, which `audit verify` reports, such changes are acknowledged unmarked, since they must go on.

**What was rejected.** Marking the entry at its own site alone. The other site's marks would still lack it, and a site that had lost only that entry would close both.
