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
