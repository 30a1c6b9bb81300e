# I12: A job that had stopped was hidden, and a copy of `latest` mixed two backups

Fixed. The rest is in [N63](N63-one-job-hides-another.md) and [F141](F141-job-that-never-ended-was-hidden.md).

**Found by** a tester of the known issues (a model), by reading.

**How it showed.** After a node's restart, the timer's backups hid an agent that had stopped ([N63](N63-one-job-hides-another.md)). A job that never got its turn showed nothing either.
`cp -r` of a mount's `latest` got files of a backup that committed meanwhile ([N64](N64-latest-moves-during-a-copy.md)).

**Cause.** Nodes kept the agents' word in memory, and the report looked only for failures. The link was resolved anew for each file.

**Fix.** Each node keeps its roster in a file, without the errors, which may name files. The report counts a job that has not ended since a day before the window.
To call every source incomplete that a job covers and no node remembers needs no file, but a job for `*` would then flag each source that rightly has no agent.

`latest` stays where it first led. `--follow-latest` gives the old behaviour.

**Cost.** One file is rewritten at most as often as an agent calls. A mount that runs for days keeps an old `latest`.

**Tests.** `TestI12_ARestartForgetsNoAgentThatHasStopped`, `TestI12_ATimersBackupDoesNotHideAJobThatNeverGetsItsTurn` and `TestAMountShowsBackupsAsTheyWereSaved`.

In 0.8.0 the report [judges each job by its backups](../judging-the-night.md). The test with a timer became a row of `TestEachJobIsJudgedByWhatWasSavedInTheWindow`.
