# Choosing between a source's jobs

## The problem

`latest`, `last-normal` and `recover` each had to name one backup of a source that may have several jobs. Release 0.7.0 guessed from totals and from the order of backups. Each guess had a case in which it gave the wrong files with exit 0: [F213](bugs/F213-last-normal-takes-a-quick-backup.md), [F324](bugs/F324-quick-job-saw-the-attack-first.md), [Z6](bugs/Z6-recover-took-the-quick-backup.md) and [Z7](bugs/Z7-latest-of-two-jobs.md).

## The decision

A command never picks between jobs in silence. The client groups a source's listing into lines, which are its backups of the same paths and filters (`client/lines.go`). The report uses the same code.

- A read of `latest` takes the newest backup, and names the other jobs.
- `last-normal`, `recover`, and a hold, lock or erasure of `latest` exit 2 if another job is running, with an ID for each.
- `last-normal` is the job's last whole backup up to the earliest cut of any alarm of the source, or else its donor's. A cut is the backup that the alarm was compared with. It works out the answer twice, with and without the doubts, and exits 2 if the two differ.

## What counts as running

The first rule was: two backups, the last within 65 days, and no overlapping line begun since. The report uses that. Writing out histories showed four that it gets wrong. The first changed the shared rule, and the rest only make a choice refuse more often.

| History | The first rule | Now |
| --- | --- | --- |
| A named job is edited, and the edit is taken back | Both lines run for 65 days, and even `--job NAME` is refused. | A line that ran in one stretch stops when an overlapping line of its name runs again. Two names are two jobs. |
| Two named jobs have each run once | Neither runs, so `hold latest` takes one. | A name declares a job. |
| A job beside a dump was edited yesterday | The old line has stopped, and the new one has one backup, so `recover` takes the dump. | A line that carries on from another counts at once. |
| A full job and a quick one run in turn, and the quick one is edited | The new line replaces both until the full job runs again. | The full line stays a rival of any line that leaves out more. |

A new quick job without a name looks like an added exclude until the full job has run again. That was first only a note, since refusing there refuses each recovery for 65 days after any added exclude. But the note came with exit 0 and fewer files.
So a line now stays a rival of any later one that overlaps it and is not known to save all that it did, unless names tell. That replaced the rule for jobs that had run in turn. A single full backup between another job's runs is still no rival.
Ending the doubt once the full job has missed two of its intervals was weighed. It would give the quick backup in silence just when the full job has been failing.
A job that was upgraded from 0.6.0 would have looked edited if it had any exclude, so listings carry the excludes that the nodes have read from those manifests.

## Options that were not taken

| Option | Why not |
| --- | --- |
| Refuse only for jobs of the same paths, and otherwise take the job that raised the alarm | That is what 0.7.0 did. An attack on the files also counts for the dump, and a script would get now one and now the other. |
| Count every line with one backup as a job | A backup by hand, or a dump whose name has the time of day, would block `erase latest` and every recovery. Those get a note. |
| Keep the test for series that are "saved in turn" in `recover` | It passed a weekly job beside a newly added dump, and needed a second guess for [F240](bugs/F240-erased-trial-failed-a-recovery.md). A job without a name that moves to wholly other paths now needs `saved` or `job` in its plan for 65 days. A rehearsal shows that. Only the guard against overwriting the wrong folder still uses the test. |
| Only names after `--job` | Jobs from cron have none, and outage day is too late to add them. An ID always works, a path is stable in a script, and `fullest` serves a fleet. An ID needs eight digits there, since a mistyped name such as `db01` is hexadecimal too. |
| Show each job's patterns in the message | The nodes' details leave them out, and they can take 24 KiB a backup. The message counts them, and gives each backup's files and size. |
| Let the report find `last-normal` as it streams | A cut lies before its alarm, so it would have to keep every listing. It lists each source that has an alarm once more. |

## Older records

A record of 0.7.0 has its line, but no job, cut or overlaps. The client reads the job from the label, and keeps streams of different labels apart by itself. It takes the line's last backup that had read as much for the cut. Where it cannot read the paths, a later line is taken to replace an earlier one, as in 0.7.0. Each series of 0.6.0 is one line.

## Wrong guesses

- The refusal first had a line for each job. Every other error is one line, and the tests hold the program to that.
- A copy from which 0.6.0 had redacted every named path passed for a second job of its top. `TestF7` caught it.
- The client was taken to see the lines of 0.7.0's records. It does, but only from new nodes. Against real nodes of 0.7.0, `job: fullest` restored the quick backup. The client now takes a listing's omissions for its filters where the line is missing.
- `--job PATH` printed no note, although a full job and a quick one both save that path. The note now names every job that the flags leave in.
- One name and overlapping paths were first taken for one job, whatever the order. A tester (a model) gave a full job and a quick one the same name, and got the quick one's files with exit 0. Lines that take turns are now two jobs under any name.
- If an alarm's cut had been erased, any backup before its date was taken. The erased one may have been the first unusual one, and another job may have saved the encrypted files before it. The property test of jobs drew that. The cut is now the job's own last backup before that date.

## The exact rules

[The manual](../docs/restore-reference.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Jobs

There is no `fullest` if each job excludes something that another saves, or if that job may have been edited since it last ran. A source's S3 objects count as one job, and so do the names that it saved with `--once`.

[Some commands](../docs/restore.md#a-source-with-several-jobs) never pick between jobs. They exit 2 if the source has another active job that `--job` does not rule out.
A job is **active** if it has a name or has run twice, has saved within 65 days of the chosen backup, and has not been replaced by an edit.

A named job is replaced when a later backup has its name, and other paths or exclusions. Two that take turns under one name stay two jobs, which only an ID or `fullest` tells apart.

Without names, Lockvault cannot tell an edit from a new job, so name each of yours:

- A job counts as replaced once another has begun that saves all of its paths, and excludes no more.
- After an added exclude or a dropped path, the earlier job stays active for its 65 days, since the later one may be a new quick job. Give `--job` with an ID of the one that you mean.
