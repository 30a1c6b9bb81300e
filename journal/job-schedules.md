# When a job is due

## The problem

A job ran once a day. With `every` and `days`, the agent and the report must agree on which runs were due, also after the job has been edited.

## One schedule

Both use `jobfile.Schedule`, which yields runs with an opening and a close. `every` cuts a window into runs, so the agent's one rule still holds: it owes a backup while a run has opened since its last good one began.
The cuts go by elapsed time. By the clock's face, the hour that spring skips would give runs that repeat or are out of order. Cron expressions were not taken, since they name moments, and starts must be spread over a window.

## Edits

These options were reasoned about, and only the chosen one was built.

| Option | Verdict |
| --- | --- |
| Judge the past by the present job | Moving a window at ten in the morning makes every machine miss a night that it never had. |
| One date, reset by each edit | Adding a source, or moving the window, hides last night's misses. |
| **The job keeps its last 16 schedules, with their sources and dates** | Chosen. A run is expected if one schedule covered the source from its opening to its close. |

Windows go by each machine's clock, so the agent reports its offset from UTC.

## Agents of 0.7.0

They pass over fields that they do not know, so they would run a weekly job each night, and lock each of those backups.

| Option | Verdict |
| --- | --- |
| Refuse the job while any such agent exists | One laptop in a drawer would block it for the fleet. |
| Let them run it daily | That is safe for `every`, and wrong for `days`. The report could not tell the misses from real ones. |
| **Do not send it, and say so** | Chosen. `job set` counts those machines, and their cause is `old-agent`. |

## The exact rules

[The manual](../docs/jobs.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### The job's file

A job's paths never include `/etc/lockvault` or `/run/credentials`, through any link or mount, and a job that names them is `refused`. An image of the disk that holds them does include them, so run no agent on a node's host.

### Dumps

A dump or an image is known by its job's name and its `file`. Changing either starts a new series: the old backups stay, and the new ones do not expire them.
So `job set` refuses another `command` or `image` under the same two, even after `job remove`. Add `--same-data` if it is still the same database or disk. The nodes cannot see an edit of the script itself.

### When a job runs

- Each machine starts at its own time in the first three quarters of the window, or of each part. A run that outlasts it goes on.
- A machine that was asleep or off catches up once, within 15 minutes of waking. Moving a window starts no run outside it, unless the machine had missed one.
- A machine runs one job at a time. A job that a shutdown interrupted lets the others go first.
- A run that saved nothing is tried again after five minutes, and then at longer gaps of up to an hour. A change to the job, or `job run`, tries it at once.
- A change of summer time neither skips nor repeats a night. The agent follows its machine to another time zone, but on Windows only after a restart.
- While the cluster is out of reach, the agent goes by the jobs that it last had, also after a restart.

An agent calls every two seconds in a small fleet, and every three to five minutes in one of 52,000. A change or `job run` takes that long to arrive.

### Running now

`job run` takes a name, or the start of several followed by `*`. Each of those machines runs all its jobs once, if its agent calls within 12 hours.
With a site away, the other takes the request alone, and the command exits 9.

A request passes over a machine that enrols after it, and over one whose agent has since lost its state. So a rebuilt machine is not backed up blank because of an old request.
It still runs in its window, so restore it before you enable its agent. To run it at once, give `job run` after its new agent has called.

### The timer

An enabled `lockvault-backup.timer` runs whatever the agent does. Up to 0.8.0 it [stood down](one-way-to-start.md) for jobs that saved its paths.

### Why a backup is missing

`job status` and the [report](../docs/monitoring.md) name a cause. The error's text may name files, so only a credential that can restore the source sees it.

| Cause | Meaning |
| --- | --- |
| `missing-path` | A path of the job is not on the machine. |
| `source-emptied` | The source is empty, or a mount is gone. If that is right, back up once by hand with `--allow-empty`. |
| `command-failed` | The command is not on the machine, or did not exit 0. The agent's log has what it printed. |
| `quota-full`, `cluster-full` | There is no room in the source's [quota](../docs/quotas.md), or in the cluster. |
| `cluster-unavailable` | The cluster could not take the backup. |
| `refused` | The credential may not do what the job asks, or the job names the machine's secrets. |
| `unreadable-files`, `parked` | The backup lacks some files, or is [at one site only](../docs/site-away.md). |
| `killed` | The agent was killed during the run, as for want of memory, or its machine lost power. |
| `stalled`, `other-error` | The backup got no further for six hours, or failed in another way. |
| `old-agent` | The job has `every` or `days`, so it does not run until the machine has release 0.8.0. |
| `running`, `waiting` | Nothing has failed. The backup is under way, or its time has not come. |
| `no-job` | The agent calls, and no job matches it. |
| `out-of-reach` | The agent has not called for 15 minutes. |
| `no-agent` | No node remembers an agent for the source. |

The nodes remember each job's last outcome, without the error's text, when they restart and when the agent loses its state.
