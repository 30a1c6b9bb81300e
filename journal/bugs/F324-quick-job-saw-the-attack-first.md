# F324: `last-normal` was a quick backup if the quick job saw the attack first

Fixed in 0.8.0. Release 0.7.0 fixed it only once the full job had run again, as follows.

**Found by** a tester of the fixes (a model), with a script.

**How it showed.** `recover --last-normal` exited 0 with 150 of 250 files, although the last full backup was kept. With the jobs in the other order it gave all 250.

**Cause.** The choice looked only for files that the first unusual backup had.

**Fix.** It also goes by each later backup that leaves out less, if the fuller one that this leads to is at most 30 days older than the alarm. The report chooses in the same way.

**Cost.** The client lists the source's backups past the alarm. The answer can move back when the full job runs.

**What that left.** Until then it is still the quick backup. Always taking the fuller one would go back by days for a source that has added an exclude for good. Earlier quick backups could tell the two apart, but policies expire those.

**Fix in 0.8.0.** `last-normal` [no longer picks a job](../choosing-between-jobs.md). It exits 2 with an ID for each, and `--job` chooses. The code of the first fix is gone.

**Tests.** `TestF324_LastNormalIsAFullBackupWhicheverJobSawTheAttackFirst` and `TestF324_LastNormalAsksWhichJobBeforeTheFullOneHasRunAgain`.
