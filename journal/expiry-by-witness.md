# Expiry by witness

## The problem
Policies lost a last good backup in three releases running, in new ways each time. In 0.8.0, testers found six (EX1 to EX6). The planner took a missing mark for "whole",
let any later backup of a series stand in, and listed exceptions. Each new kind of backup, such as a dated one, a redacted copy or another line's, was safe only once somebody had thought of it.

## The rule
The rules of periods, alarms and sizes still say which backups are no longer wanted. A last step, `requireWitnesses`, then keeps each of those unless a later backup replaces it.
A record proves that only by a `Link` that is `Compared`, and the zero value proves nothing. So a new kind of backup is now compared before anything expires for it.

| The later backup is | It counts |
| --- | --- |
| Of the same line and name, with an unbroken chain of comparisons between them, and no other name in the line since | At once. That is every ordinary night. |
| Of another line, dated, imported, redacted, from before level 4, or after a comparison that failed | Once `compare.Witnesses` has read both trees, as the expiry falls due |
| Of another name, emptied by a redaction, imported where the earlier is not, or parked and not surely later | Never |

## Where the proof is kept

| Option | Outcome |
| --- | --- |
| Never let another line replace a backup | Safe, and a few lines. But each edit of a job leaves a backup for ever, and a dated history is never thinned. |
| Have each new record say up to which order it has been compared with the other lines | It needs level 5, and adds comparisons to the night. One old line that lacks a retired disk stops the number for good. Stored backups get no proof. |
| Compare in the background, and mark the earlier record | The same need of level 5, and a second record to keep level between the sites. |
| **Compare as the expiry falls due, and store nothing** | Chosen. It works at level 4 and for the backups of every release, in whatever order they came. No proof has to outlive the backups in between, since the comparison is direct. |

The first three were only reasoned. The chosen one repeats a failed comparison once an hour, for each backup that stays. It also cannot know that a loss was accepted with `--allow-empty`
in another line, so that backup stays until it is erased, and the preview counts it. A preview makes the same comparisons, for five seconds a page. What it has no time for, it lists as expiring.

A line's own chain is not compared again, because only the chain knows what `--allow-empty` has accepted, and because that would open two keys for each of a night's expiries.
A backup whose comparison failed stays as long as the one before it, since the chain would look whole without it.

## What it costs
An ordinary night's commit stores and compares nothing more, and its start reads one more record. The night itself was not timed.
Planning one source under `--daily 35 --monthly 12` took this long, in one run each on a busy machine:

| Backups | 0.8.0 | Now |
| --- | --- | --- |
| 100 of its own | 0.26 ms | 0.35 ms |
| 10,000 of its own | 36 ms | 41 ms |
| 10,000 dated ones | 42 ms | 126 ms |

## Wrong guesses
- **That a parked backup need never be a witness.** It looked free, since the next ordinary backup ends the doubt. The drawn histories of `joblines` failed in three seeds of four, one at least on a job whose last backups were parked.
  It now counts if the servers' dates differ by more than their leeway and the client's clock agrees.
- **That marks worked out from sizes could replace the recorded ones.** A small first backup of a month would then lose its place once the data had tripled. The planner keeps what either view keeps.
- **That each name should count its own periods,** as a series does. A renamed job would then keep 35 dailies for ever. A name has a place only in the periods that its series still keeps.
- **That a mark on the next backup could carry a shrunk one's protection.** The shrunk one may be erased before there is a next. The mark goes on the protected backup.
- **That a size worked out by the planner stays worked out.** The first version kept a nightly backup because a weekly one was under half its size, and then let the weekly one expire.
  Likewise it weighed a job against its own last dump only while the other job's dump between them was listed. Each inference now keeps what it rests on.

## What it leaves
- Below level 5 the home checks the witnesses just before it logs an expiry, and the log checks only that some later backup could stand in.
- None of the older `spare` functions is deleted. They decide periods and ages too, which a witness does not.
