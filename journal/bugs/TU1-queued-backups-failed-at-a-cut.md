# TU1: Backups that had queued for a full link failed at a short cut

Fixed in 0.9.0. Nothing that was saved was lost.

**Found by** a tester, a model, on real processes.

**How it showed.** Twelve dumps had waited 30 s on a full link between the sites, which was then cut for 40 s. Four and seven exited 5.

**Cause.** `waitsOutCuts` took a backup to be under way only if a Put had succeeded, or the failing call began 5 s after the backup. A first Put that waits in a queue is neither.

**Fix.** A backup whose call first failed 20 s or more after it began is under way too. One that is cut off sooner, with nothing stored, still fails.

**Cost.** A backup that begins in a cut waits five minutes if its first failure takes 20 s to come.

**Test.** `TestTU1_` in `internal/node/tests/limits`.
