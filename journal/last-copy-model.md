# A model of the last copy

**The problem.** Policies lost the last good backup in three releases running, although they had seeded tests. So `internal/node/tests/lastcopy` was written from the manual and the testers' scripts, by someone who has not read the planner.

## What it does

A seed runs 40 sources on whole nodes, for 8 eventful days and 4 quiet ones. Each source draws up to three jobs (paths on real mounts, streams or `FromFS` trees, named or not), a policy of 0, 2 or 30 days, and about half of the kinds of mishap. Once in each seed the clocks are wrong, the sites are apart, and backups go to a spare cluster whose archive is imported.

The source is listed after every step, and each backup that has gone is judged. It must stay if:

- No later backup of its paths and its job's name has taken its place, with no more excludes and all of its disks, named folders and files that have turned unreadable. Later means really later, whatever the clocks said.
- It is the last full-sized one before a shrinkage.
- It is its job's last whole one of a day that the policy keeps.

Of the quiet days' backups, a job may keep only its days and two more, even if a disk is still lost. Of all that the model would let go, it may keep one more for each mishap.

## What it finds in 0.8.0

These are all from seed 0 at aeb1381b. Each source stops at its first fault, and EX3 hides most others. So each row leaves out every kind that it does not name.

| Bug | Drawn | Sources | The fault |
| --- | --- | --- | --- |
| EX1 | `disk`, `empty`, `exclude` | 27 | The last copy of a disk expires. |
| EX2 | `shrink`, `erase` | 19, 28 | The last full-sized backup expires. |
| EX3 | `names` | 4, 7, 12 and more | A job's newest backup expires. |
| EX4 | `dated` | 30, 36 | The last copy of an unreadable file expires. |
| EX5 | `redact` | 9, 10, 11 and more | An emptied copy takes a day from a whole backup. |
| EX6 | `apart` | 1, 3, 4 and more | The newest backup expires for a parked one. |

Seed 0 does not show EX1's emptied folder that exits 0, or EX4's cut-off dump, though the model judges both. It never draws EX6's cut of under 2 s, nor locks, alarms, the agent's jobs, several cells or a format level below the newest.

## What it found after the redesign

[LC1](bugs/LC1-shrunk-job-stopped-the-thinning.md) and [LC2](bugs/LC2-cut-dumps-expired-a-whole-dated-one.md). About one source in ten met LC1. Both are fixed, and the model excuses neither. Seed 4 still fails for [LC1a](bugs/LC1a-job-marked-as-shrunk-from-another.md), which keeps two backups too many there.

Three more histories lost a last copy. The manual allowed each, so the model did too. It no longer excuses the first two, which are [EX12](bugs/EX12-loss-that-only-another-job-or-site-saw.md):

- Only another job's backup saw that most files were lost, and the folder was large again by the job's own next run.
- One site parked a full-sized backup under fast clocks, and the other then parked a shrunk one. Their dates order them.
- Two jobs differed only in name, and one was given `--allow-empty`. That accepted the lost disk for both.

## Choices and wrong guesses

- **Days pass by setting all clocks forward.** A simulated minute costs about two seconds, so a simulated day would take most of an hour. The end of a shrinkage's 30 days is therefore never reached.
- **Many sources share a cluster,** since the waits cost the same for one as for forty. A seed takes about 70 s of one core, and one source alone 3 s. A source draws the same history alone, but its timing differs, and one fault showed only in the crowd.
- **Sizes are far apart,** so the model needs no exact rule for a backup near half of another.
- Deleting a disk's files is not what the manual calls a blank disk. The model first took it for one, and now mounts another file system.
- With the site down for 60 s, EX6 showed for a source alone and never among forty. With 90 s it shows in a third of them.
- EX4 did not show at first, because 0.8.0 keeps dated backups of the last 30 days anyway. Half of the dated history is now 60 days old.
