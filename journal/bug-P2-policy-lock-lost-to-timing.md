# P2: A backup could be erased before its policy's lock was set

Partly fixed. No removal outruns a policy's lock now, but a leader that cannot reach the twin still does not step aside.

**How it showed.** The leader alone was cut from the other site. 75 s after its commit, a backup under `--lock-daily 7y` had no lock, and `erase` exited 0. With no fault the same gap lasted up to 30 s.

**Cause.** Only the leader set policy locks, and an erasure looked only at the locks that had been set.

**Fix.** The node that drives an erasure or a redaction plans the source by the current policies, and sets the lock that is owed before the erasure is judged. The end of a backup's own `--keep` does the same, and waits for a lock that a waiting change will set.

**Tests.** `TestR17_AnErasureMeetsThePolicysLockHoweverSoonItComes`, `TestR17_ABackupsOwnRetentionDoesNotOutrunAPolicysLock`, `TestR20_AnErasureIsJudgedByTheCurrentMap`.

**Cost.** Under a policy that locks, each erasure reads all its source's records.

**Open.** While such a leader stays, listings lack the locks, nothing expires, the trail is copied only with a client's change, and `status` says `healthy`.
