# Comparing a job only with itself

## The problem

0.7.0 compared a backup with the last one of the same paths, whatever that had excluded. A quick job and a full one so shared one figure for their usual change, and the nodes guessed from sizes and filters which job had made each backup.
Each patch of that guess bred the next bug: [F322](bugs/F322-full-backup-took-the-quick-habit.md), [F330](bugs/F330-new-exclude-let-the-last-good-backup-expire.md), [F331](bugs/F331-share-between-full-backups-was-a-guess.md), [F332](bugs/F332-nightly-job-took-a-weekly-habit.md) and [F336](bugs/F336-complete-job-in-place-of-the-nightly-one.md). A record carried up to five such figures, and some schedules still lost the last good backup.

Nothing needed guessing, since each record already had tags of its paths and its filters. A *line* is the backups that agree in both.

## Options

| Option | Verdict |
| --- | --- |
| Patch the guess again | Five patches had each left a hole. |
| Let the job's name say which backups belong together | One administrator could exclude the records from a job, and its policy would then expire every backup that has them. |
| Lines alone | Prototyped. It fixed F336, F332 and F323, and brought F330's loss back: after an edit, the job was compared with nothing. |
| **Lines, and a donor for each line's first backup** | Chosen. On 40 random schedules of three jobs, 0.7.0 raised a false alarm in 18 and missed the attack in 2. The prototype did neither. |

The verdict is one function of counts and records, in `catalog/verdict.go`. `node/compare` only gathers those.

## A line's first backup

New filters let some files go and others come, which looks like replacing. So an alarm needs new contents under the donor's own names, and the totals alone raise only a doubt.

Reasoning about common setups changed the prototype in four ways.

- **Overlapping paths are not enough.** One job saves `/` without `/data`, and another saves `/data`. The second one's first backup seemed to replace all of the first's. A donor must now have files under the shared paths, and only files under its paths count.
- **A donor of the same name, or of about the same size, comes first.** The prototype took the newest that was large enough. That can be a far larger job, which has already saved the attack as a small share.
- **An alarm goes by the smaller of the two,** so that a job which is cut down to one folder still notices the loss of that folder. A doubt goes by the donor's size, or each small new job would raise one.
- **The series' last backup serves at any age.** Otherwise a monthly job would have no donor after an edit.

A first backup used to be called shrunk if it was half the size of its source's last, which marked every second job. It is now held only against lines that save nothing which it does not. The price is that a stream whose name is new each time is never marked, though it is still refused if it is empty.

**One donor was not enough.** The first version had one, since a line that was retired weeks ago has drifted and would raise false alarms. A tester's (a model's) drawn histories showed the hole: another job of the same size was chosen, it lacked the attacked files, and nothing was marked.
Now up to eight related lines are asked, and the worst verdict counts. All but the first count only contents that no donor has, so drift that a later line has saved is not judged twice. A doubt likewise counts only those, which ended a false one for a job whose first donor was the wrong one.

**Another job may have saved the attack first,** as a small share of its own files and without an alarm. Those contents then counted for no further donor. So unless the first donor has the new backup's job's name, each further one is also asked alone, and what it would have marked is a doubt.
An alarm would be false whenever that line is merely retired. A donor is not asked if one of the others has had an alarm since, which counts for the whole source already. Nor is one that only lines of its own size have followed: the first version asked it, and an older test showed a false doubt after two edits. The price is a doubt at an unnamed or new job's first backup, if the files of a job that stopped in the last 30 days have changed far more than it was used to.

## The usual change

A new line takes over its donor's, scaled by size, since a small job may hold all the files that change. The first version scaled whatever the donor had. A tester (a model) saw that on a new source this turned the starting guess of 20% into 90%, so a daily quick job was blind for ten days. Only what a donor has really shown is scaled up now.

A weekly job that borrows from a nightly one replaces seven times as much, and nothing tells it from an edit until its second backup. That backup stretches the figure by the ratio of the two intervals, up to 20%.

A rise without an alarm counts only after 20 hours. With a whole day, a nightly job would meet the hold on some nights and not on others. One stored date was not enough: a small rise 19 hours before an attack would have let the attack's own first step count an hour later. So a later rise waits its own turn.
The price is that an hourly job whose change climbs steeply through one day can raise two false alarms.

## The parent

| Option | Verdict |
| --- | --- |
| The gateway names the parent, and the log only checks that it is usable | A replica that lags would hand out an old backup's mounts. |
| The command carries the line | The log cannot tell which paths overlap, and a client of 0.7.0 names no filters at its start. It also adds the filters to each member of a group. |
| **The gateway names a backup, and the log takes the last of that one's line** | Chosen. A group names its parents already, and in the usual case that is the source's last, so the log reads nothing more. |

Each line has a row for its last backup. The row is only a shortcut: it goes with that backup, and the series index then answers. So no stored record is rewritten, and a rebuilt site needs no pass to fill the rows.

## Before `upgrade finish`

The plan was to compare with the series' last backup until then, since the log of level 3 expects that. But the log checks only that `compared_with` names it. So the nodes compare by line at once, and write the name that the log expects. That is one code path, and a cluster that stays at level 3 for a week gets the right alarms. It lacks only the 20 hours' hold, the cut and the parent.

`legacy.go` keeps the old guard against empty backups, since that ran in the log. `testdata/logs-level3.json.gz` has logs that 0.7.0 applied, with digests of each state that it passed through.

## Counting by refs first

A small backup's new chunks and its predecessor's refset bound what it can have replaced. Under 25 files and 16 MiB no alarm is possible, so no key and no tree is read. The figures are counted again once the group has given the chunks their refs.

These are the nodes' CPU seconds for the prototype, in night 2 of `bench night --scale 0.08`, in three alternating runs on two cores of a shared machine. They are noisy, and the final code was not timed.

| 0.6.0 | 0.7.0 | With the bound |
| --- | --- | --- |
| 6.9, 9.1, 9.0 | 12.2, 9.1, 12.3 | 7.7, 8.3, 9.5 |

The price is that a few chunks which the cluster holds twice may be listed as new.

## Tests that changed

| Test | Change |
| --- | --- |
| `TestR17_AJobThatSawTheFilesAcceptsTheirLossForAll` | It is now `TestR17_EachJobAcceptsTheLossOfItsOwnFiles`, and expects the second job to be refused too. |
| `TestR17_ABackupHasShrunkOnlyAgainstItsOwnSeries` | A second stream's first backup is not shrunk. |
| `TestR17_ASourceStaysWithItsBackupsWhenACatalogCellIsAdded` | It empties the folder that was saved, in place of saving another empty one. |
| `TestR17_MountsAreNotForgottenWhileKeysAreOutOfReach` | The mounts may come as the parent's, since that is now the job's own last backup. |
| `TestR25_NoPolicyExpiresAnIndependentBackup` | It runs at level 4, since no stream expires below that. |
| `TestR30_WhichBackupsAreUnusual` | Its rows are in `TestR30_WhichBackupsOfALineAreUnusual`, with dates. |

A tester's script for "a shrunk backup never displaces a whole one" made its shrunk backup as a new stream, which is no longer marked, so it cannot tell. `TestR17_NeitherAnotherJobsStubNorAShrunkBackupDisplacesTheOnlyWholeOne` checks that case, and a truly shrunk backup too.
