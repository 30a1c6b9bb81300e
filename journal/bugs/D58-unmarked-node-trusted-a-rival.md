# D58: A restarted node that had missed a lock's marking let a rival life pass for current

Fixed. The client takes the last protections from all of the restarted cell's nodes.

**Who found it.** The test of D55's fix, which failed in about one run of four.

**How it showed.** West had restarted with a lock. Of east only a rival life was left, which lacked it. The client dropped west's answer for the rival's, and listed the backup as unlocked.

**Cause.** A lock is acknowledged once most of a cell's nodes have marked it. The client asked only the node that had answered, and if that was one of the rest, the rival had nothing to vouch for.

**Fix.** `hearAgainst` in `remote/alone.go`. Before it prefers the twin's answer, it asks the restarted cell's other nodes too.

**Test.** `TestR16_ARivalLifeDoesNotPassForCurrentBesideARestartedTwin`, unchanged. It failed 6 times in 21 without the fix, and none in 56 with it.

**Cost.** One more round of calls for an answer from a restarted site that is cut from its twin, if the client reaches both.
