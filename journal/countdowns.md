# Countdowns that never run early, on a cell that rarely ticks

## The problem
R13's countdown runs on logged run time, which the leader advances by ticks. Three needs pull apart:
an idle cell should tick about twice a minute, a 2 s lock should end within a fraction of a second of its time,
and no countdown may be credited with time from before it began. With a plain `deadline = run time + length`,
a 2 s lock taken 29 s after the last tick is over at the next one.

## Options
These were weighed on paper; only the last was built.

| Option | Why not |
| --- | --- |
| Tick often, and pad each countdown by one tick | Fast ticks on every idle cell for ever. |
| Pad by the longest tick | A 2 s lock lasts a minute. |
| A new countdown clamps the next tick | The clamped time is lost to every other countdown. Short retentions arriving now and then would stretch a seven-year lock by weeks. |
| Keep new countdowns in a list that the next tick fixes | Writes each backup twice, on 16 replicas. |
| A countdown stores the tick count; a ring of recent ticks gives the run time at which it starts | Chosen. One small write for each tick, none for each backup. |

A countdown older than the ring (4,096 ticks) assumes the longest ticks, which makes it at most two minutes late.

## A wrong first guess: one tick is not enough
The first version started a countdown at the end of the next tick. But that tick may have been measured before the
countdown began, and have been delayed; the tick after it then covers time from before the start. Measuring each tick from
when the previous one was *applied* closes the hole, but loses one log round trip for each tick, and a busy cell ticks several
times a second. Starting at the end of the *second* tick loses nothing: a tick names how many came before it, so the second was
certainly measured after the first was logged. A short countdown wakes the leader, which ticks twice at once.

With one tick in place of two, `TestR13_ACountdownIsNotCreditedWithTimeBeforeItBegan` fails. In simulated time an idle cell logs
four entries a minute, and a 2 s lock with 2 s of skew expires between 4.0 and 4.5 s after its commit.

## Dates
"Use the earlier site if they are a day apart" does nothing when both sites jump ten years together: a one-hour lock taken then would
get a date ten years off. Each cell therefore carries a calendar forward by its ticks, and doubts clocks that are over a year from it.
The risks are lopsided. A date that is too early only removes one of two guards, while one that is too late cannot be undone by anybody.

For the same reason a shorter lock is recognised by its countdown alone. By dates, a one-minute lock under fast clocks would "extend" a
seven-year one, and a real extension under slow clocks would be refused.

A commit needs both sites' clocks but must not wait for the link. Each node keeps the last agreed date and carries it forward on its
monotonic clock for up to 2 s. Begin renews it in the background, at most four times a second.

## The rules for dates

- To date a new lock, each site takes the median of its clocks. The later of the two counts, or the earlier if they are over a day apart.
- A cell's leader measures run time on the raw monotonic clock, which neither setting nor slewing moves.
- A cell ignores clocks that are over a year from its calendar for seven days.
- A new or rebuilt cell takes its calendar from its twin or from cell 0. In its first week it also believes clocks that are within a year of the cluster's date. A brand-new cluster has no calendar.
