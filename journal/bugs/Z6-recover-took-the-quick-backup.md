# Z6: `recover` exited 0 with a quick job's files

Fixed in 0.8.0. It needs only a new client, and works on the records of 0.7.0.

**Found by** a tester (a model), with a script.

**How it showed.** A folder had a full job and a quick one, in turn. `recover` restored the quick backup, with 50 of 250 files, and called the source done. Only a note on standard error named the full backup, and a rehearsal passed.

**Cause.** A step was refused only if it took in several series, and the two jobs have the same paths.

**Fix.** It is refused if it takes in [several running jobs](../choosing-between-jobs.md), with an ID for each. A step's `job` chooses, and `job: fullest` does so for a whole fleet whose jobs have no names.

**Test.** `TestZ6_ARecoveryAsksWhetherTheFullJobOrTheQuickOneIsMeant`, with one site down.
