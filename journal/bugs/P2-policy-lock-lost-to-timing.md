# P2: A backup could be erased before its policy's lock was set

Fixed. No removal outruns a policy's lock, and a leader that cannot reach the twin steps aside.

**Who found it.** The review of 0.4.0.

**How it showed.** The leader alone was cut from the other site. 75 s after its commit, a backup under `--lock-daily 7y` had no lock, and `erase` exited 0. With no fault the same gap lasted up to 30 s.

**Cause.** Only the leader set policy locks, and an erasure looked only at the locks that had been set. Leadership followed Raft alone, and `status` tried one node's links for the whole cell.

**Fix.** The node that drives an erasure or a redaction plans the source by the current policies, and sets the lock that is owed before the erasure is judged. The end of a backup's own `--keep` does the same, and waits for a lock that a waiting change will set.
A node that finds the twin down asks its cellmates. If any reaches it, the node is stranded (`node/stranded.go`): after 5 s it hands the leadership to one of them, and reports the problem.

**Tests.** `TestR17_AnErasureMeetsThePolicysLockHoweverSoonItComes`, `TestR17_ABackupsOwnRetentionDoesNotOutrunAPolicysLock`, `TestR20_AnErasureIsJudgedByTheCurrentMap`, `TestALeaderThatCannotReachTheTwinStepsAsideAndStatusSaysSo`, `TestALeaderStaysWhileItsWholeSiteIsCutOff`.

**Cost.** Under a policy that locks, each erasure reads all its source's records.
While the twin is down, each node asks its cellmates every 2 s. A follower that has had no reason to call the twin does not know that it is cut off, so `status` does not name it.

**A run that failed.** With the lock set first, the case still erased its backup, because the policy had never taken effect. The leader woke for the change's entry before it had taken up the new map, slept for 30 s, and was cut off meanwhile.
It now looks at every tenth of the delay (`TestR17_AChangeTakesEffectSoonAfterAShortDelay`).

**Attacked.** An erasure came straight after the commit, with one site's clocks 48 hours fast or slow and two nodes down, and with all fast. Each exited 3. `status` misjudged a stranded node's cell: see T13.
