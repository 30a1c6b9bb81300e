# A race whose winner is slow

## The problem

`TestPromise4_CleanupIsSafe` failed once on 32 loaded cores. Six clients had saved one new folder of 2 MB at once, and `gc --wait` left 44 chunks twice.
With real nodes that were paused in turn for up to 0.4 or 0.6 s, the same showed in one round of 100. With busy cores or shorter pauses it showed in none of 120. That round left no trace, so the cause was sought on simulated time.

There six clients at both sites saved 32 KiB, while two nodes at a time were paused and each call was late by up to 10 ms. A log of every offer and claim showed one cause in all six rounds that were read.
The loser waited 0.4 s for the winner's pack, and then put its own copy in the index. The winner was only slow. It never asked again, and committed the first copy.
0.7.0 has the same wait. It was not run on this rig.

## Why cleanup cannot join the copies

A tree names its chunks by their refs, and a backup's refset is exactly what its tree reaches (R2). Once two backups have committed two copies, both are in use, and cleanup is right to keep them.
To free one, either the trees are written again, locked ones too, or one slot points to another in any cell. [The pointer was rejected before](lost-and-duplicate-chunks.md#second-copies), since a mistake there frees live data.
Both need a new stored format. So a race has to end before the commit.

## Options

| Option | Verdict |
| --- | --- |
| Wait until the pack cannot come any more | That is up to a minute, and a dead node may stall a backup for 2 s. Not built. |
| Ask the pack's writer whether it is still at work | It needs the writer's name in the pack's ID, and a new call. It does not help if the writer is paused. Not built. |
| Wait a second longer while no node of the cell or its twin is down or demoted | Kept. The wait goes by the pack's age, so it overlaps the time in which a silent node is noticed. |
| A backup that has taken 0.4 s asks a hub again once its chunks are stored or claimed, and gives up a copy that was displaced | Kept. No loser gives up on a younger pack, so a quick backup need not ask. |
| The loser looks for the pack again *after* displacing it, and puts it back | Built first, since then one of the two must notice the other. Often both did: one stall holds up all racers, and they wake together. They swapped copies, and the hubs came to differ. |
| The loser looks again just *before* displacing it | Kept. The index then moves only one way. It leaves a gap of one call. |

The rounds that still failed showed four smaller causes:

| Cause | Now |
| --- | --- |
| A put whose client had moved on took its cancelled claims for misses, and displaced the winner. | It ends with an error. |
| A stalled winner's record reached a hub after its copy had been replaced, and undid that. | The hub remembers what it has replaced. |
| A lookup named an offer that only one hub had heard of, if the other was not sure of its miss. That offer could still lose. | It is a miss, and the backup's own offer decides. |
| One racer went on without a late hub. Another heard both, and chose otherwise. | The second asks again if it has waited and the hubs differ. |

## Figures

These count the rounds that left a second copy. The pauses never stop, so this is far harsher than a night.

| Build | Pauses of up to 0.6 s: files | Streams | Up to 1.5 s: files | Streams |
| --- | --- | --- | --- | --- |
| Before | 6 of 160 | 23 of 160 | 7 of 160 | 36 of 160 |
| The longer wait, asking again, and putting back | 1 of 120 | 3 of 120 | 1 of 120 | 6 of 120 |
| Looking before, in place of putting back | 0 of 160 | 2 of 160 | 0 of 160 | 4 of 160 |
| And the cancelled put, and asking the other site if this one's hub lags | 3 of 240 | 3 of 240 | 2 of 240 | 6 of 240 |
| And the other three causes | 0 of 160 | 1 of 160 | 0 of 160 | 0 of 160 |
| Seconds for a round: before, and now | 1.96, 2.06 | 1.60, 1.69 | 2.89, 3.04 | 2.60, 2.58 |

The longer wait and asking again were not measured apart, and the fourth row shows no gain. Real nodes that were paused for up to 0.4 s now left none in 100 rounds, which is too few to show a change.

A backup that is quick and loses no race makes no further call. A group or a put that takes over 0.4 s makes one to each of its site's hubs, which answer from memory. That cost was not timed alone.
A loser whose winner has died in another cell, unnoticed, waits until the pack is 1.4 s old, where it waited 0.4 s.

With real trees on 128 machines, an ordinary night cost the nodes 17.1 and 19.0 ms a backup before this change (a2c3c5420), and 19.6 and 20.1 ms after it and others (13980980e). Night 2's window was 1.18 and 1.02 s before, and 1.11 and 1.03 s after.
A third pair, on a busy host, gave 34.6 and 39.0 ms, and 2.54 and 1.53 s. So the change may cost 1 to 2.5 ms, which is near the noise, and no longer window showed.
In another sitting 572571af0 had windows of 1.67 and 1.68 s in two runs of three. Those were not traced, so an occasional wait is not ruled out.

## The recorded check

These ran on four cores. Their build also logged each pair of packs in which cleanup found a chunk in use twice. Each run ended with each site restoring everything alone.

| Seed | Faults | Requests | Violations |
| --- | --- | --- | --- |
| 92601 | 9: slow, paused and killed nodes, with the limit of 2 s | 4,181 | **2, both of stalls,** of up to 5.2 s. No duplicate. |
| 92601, on the build before | The same | 4,177 | 0 |
| 1, as in CI | 5 mild ones | 3,458 | 0 |
| 92602 | 6, of the kinds in CI's second check | 4,266 | 0 |
| 92603 | 8: cuts, dead sites and slow nodes, with `--overlap 1` | 5,602 | **2: each site kept 3 of 1,647 chunks twice** |

The stalls came while one entry node was starved and never demoted, and while it was later paused. The log shows no wait for a race's pack at either time, so they look like [N78](bugs/N78-node-freezes-again-and-again.md). That is not proved.

The last two runs logged 27 such pairs. In 26 both packs had been written alone, for parked backups, and in the other one had. So the check still fails on `duplicates` after cuts, and CI still excuses that.

[The bug's page](bugs/S16-chunks-stored-twice.md#open) lists what remains.
