# F411: A job that runs just after another has no last normal backup

Fixed in 0.9.0. `last-normal` exited 4, and named the job's last backup from before the alarm, which was kept.

**Cause.** An alarm counts for the whole source, and nothing after its cut is known to be good (R30). A second job's backup from seconds after the cut is therefore not normal. Its backup of the night before would be, but `--daily 1` expired that before there was an alarm.

**Fix.** A policy with periods leaves each job a backup from before the other jobs' newest, for up to 30 days (`policy/foresight.go`). To give the later backup instead would be wrong: it may have been made after the attack began.

**Cost.** Under a short policy, a source with several jobs keeps one more backup of each. A policy that has only `--keep-all` keeps none, so give that more time than the jobs' interval.

**Test.** `TestF411_AJobThatRunsJustAfterAnotherHasABackupFromBeforeItsCut`.
