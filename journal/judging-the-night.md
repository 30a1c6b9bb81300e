# Judging the night by what was saved

## The problem

In 0.7.0 the report asked one thing of the backups: does the source have any in the window? All else came from each agent's latest run.
Four patches had been laid on that ([N63](bugs/N63-one-job-hides-another.md), N63a, I12, F141), and testers (models) still found six ways to a false "ok":
[M1 to M4](bugs/M1-report-said-all-was-well.md), and [M6 and M7](bugs/M6-the-morning-rewrote-the-night.md). They have one cause. The report started from what was there,
so whatever left no trace was fine, and an agent's word was both the evidence and the excuse.

## The design

The report first works out what should have happened, from the cluster's jobs, its buckets and each source's running lines. One pass over the listings then
credits each backup to its source and its job. `verdict.go` turns those facts into a state, and asks nothing. Only a listed backup makes anything `ok`.

| Question | Options | Choice |
| --- | --- | --- |
| Which hours does a central job answer for? | The report's window alone calls a weekly job missed on six days of seven, and a noon job every night. The job's last run alone makes `--window 7d` meaningless. | The window, widened to take in the last run that was due, in the machine's time zone. The agent and the report get that run from one function. |
| A job's hours outlast the window | Judging by the run before shows a stale green. Calling it missed is early. | `waiting`, which is grey, until the run closes or fails. |
| A new job's first run | The schedule owes none that had opened before the job was set. A run that was killed three times would then show nothing (M4). | A failure in the window makes the run owed. So an agent's word can make a verdict worse, and never better. |
| A job from cron | Silent for twice its last interval finds a nightly dump only on its second bad night. A tighter factor flags every job with a random delay. | Twice the interval, which is the median of the last seven. The last one alone made a weekly job `missed` after two runs by hand, and a nightly one weekly after an outage. The longest would hide a job that often fails. With set hours, a job that ran in the window before, at most 36 hours after its previous run, is owed in this one too. |
| A removed central job | Its line looks like a cron job that has stopped, on every machine, for 65 days. A flag in each record would need new agents. | The nodes list the names of removed jobs. A line with such a name is over, if its source has an agent and it has not run twice since the job left it. The name alone hid a failing cron job of that name. |
| Backups from below level 4 | Trusting the agents, as before, is the bug. Guessing the job from the series is what this release deletes. | `unknown`, with a note that names `upgrade finish`. A job that failed in the window and still fails is `missed`, or it would hide among the whole fleet. |
| A job with `every` | Wanting a listed backup in each part would blame a policy that thins them. | A part is skipped if it lies between a backup and the one before it, whose date the record keeps. If `keep` had ended all earlier backups, there is no such date. Then only those parts count whose backups would still have been there. |
| A site that has restarted alone | It could serve its own copy of the jobs, but may be on old disks. | `unknown`. |
| The cause of a miss | The nodes kept two failures, which the morning's hourly retries overwrote. | They keep four spells of one cause each. The cause is that of the last spell which touches the window. |

## Wrong guesses

- The first draft let a weekly job that was saved excuse its source from the window. That would have hidden a nightly timer beside it, which 0.7.0 reported at once. The excuse now needs a source with no other running line.
- It also judged the packaged timer as a cron job. That timer runs while a job fails, and then stands down, so each laptop that had once failed would have been incomplete for 65 days.
  A line with no name now ends when a central job saves some of its paths. A cron job that overlaps a central one must have a name to be watched.
- A table test showed a source whose only job had failed as `incomplete`, since the run before had been saved. The excuse now goes by the job's verdict.
- A run that is open during an edit is not owed, so the window was widened to the run before, and that night's backup made a job `ok` that had failed all night.
  And the present hours judged a night that had ended before the edit. A tester (a model) found both. The report now goes by the hours that were in force.

## What it cannot tell

A cron job that was stopped on purpose looks like a broken one. So does a dump that has been given a `--job` name, or handed to a central job: it cannot be told from a second database under one file name (Z1).
It was reported for 65 days with no way out, so `job retire` now lets an administrator say so. That names the job's last backup. A name or a date would also have silenced the source's other unnamed jobs, or this one after it had been started again.

## Cost

`go test ./internal/operator/dashboard -run '^$' -bench 'Report|Overview'`, on four cores of a shared 2.8 GHz Xeon, in three alternating runs. The times include making up the listings.

| 52,000 sources, 7 nights | Before | After |
| --- | --- | --- |
| One job each | 0.67 to 0.74 s | 1.04 to 1.19 s |
| Three jobs and an agent each, 1.1 million backups | 1.87 to 2.06 s | 2.81 to 3.30 s |
| The process's peak memory in that run | 404 MB | 566 MB |
| Drawing the overview | 1.7 to 2.3 ms | 1.7 to 1.8 ms |

A job's due run is worked out once for all sources that share its history and time zone. The report makes two more small calls, and commits do no more work.
