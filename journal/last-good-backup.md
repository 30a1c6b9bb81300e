# Keeping the last good backup

## The problem

Testers of 0.6.0 found twelve ways in which policies did the wrong thing, E1 to E12. Most ended alike: a mark was missing or a backup was out of order, and the only good copy expired.
Marks were set once, against a predecessor that each caller chose for itself. A missing mark looked just like a clean bill.

Only the chosen options below were built. The others were weighed by reading.

## What a backup is compared with

One lookup gives the last backup of the series, parked or not. It has an index at level 3. Filling that index for old backups would be unbounded work in one log entry, so a source's index starts at its next backup, and older ones are searched.

## How it is compared

| Option | Verdict |
| --- | --- |
| By refs, during the survey, as before | It costs no read. But a second copy counts as new, and the survey skips what the parent has. |
| By refs, and by keys only if that would raise an alarm | A count that is too high and raises no alarm still raises the habit, and is listed. |
| **By keys, in a walk of its own** | Chosen. It skips each node whose ref the other tree reaches, so it reads about what has changed. |

The earlier tree's keys are held in memory. Past two million, only the lowest are kept, and a chunk outside that sample counts as its last sampled neighbour did.

A small backup now reads its predecessor's key and root, which it did not before. With the series index, that made a night of small backups about a third longer. The two were not timed apart, and large backups were not timed.
These are windows of `bench night --scale 0.15 --nights 3 --no-cleanup --at-once 512`, in three alternating runs on four cores of a busy machine. No run raised a false alarm.

| | Night 2 | Night 3 |
| --- | --- | --- |
| Before | 6.00, 5.89 and 6.07 s | 6.30, 6.54 and 6.49 s |
| After | 9.40, 8.12 and 7.50 s | 8.85, 7.95 and 8.52 s |

## When the predecessor changes

| Option | Verdict |
| --- | --- |
| Judge again as the parked backup is committed | Both sites commit theirs at the same moment, and neither sees the other's. It also misses two commits that race, and a read that failed. |
| Work out `shrunk` from sizes at each plan | Once a policy has thinned a series, a slow decline looks like a cut-off, and the new mark moves a period's slot. |
| Only spare the predecessor | No data is lost, but `last-normal` gives encrypted files. This is what records of 0.6.0 get. |
| **Note the mismatch as either backup is filed, spare the predecessor, and let the home's leader compare again** | Chosen. One rule covers all the causes. |

A new comparison may withdraw an alarm. Otherwise the first backup at the site that was away, which is compared with one from before the outage, would send `last-normal` back by the whole outage. The backups that the alarm had spared stay spared.

## The order of parked backups

A site knows what it had when it parked a backup, and the order in which it parked. Only dates relate two sites' parked backups.
The difficulty is a cell whose orders a fast clock has pushed ahead of the date, since both sites must then choose orders in step without talking.

| Option | Verdict |
| --- | --- |
| Take the date as the order | The backup goes before those that it followed. |
| Have each site wait for the other's older backups | One that is stuck would keep others at a single site. |
| **Map the dates that the cell has passed into the next million orders, as a logarithm does** | Chosen. Both sites get the same rising function. It tells dates apart that differ by a part in 16,384 of the lag: 37 ms after ten minutes. |

If a commit was in doubt at the cut, the sites start from slightly different orders, and may then misorder backups that they commit at the same moment. Policies therefore also plan with each site's parked backups as late as their dates allow, and keep the union.

## What the property test finds

`TestR17_NoPolicyExpiresTheLastGoodBackup` was run on release 0.6.0 (e991509c). Its seed 0 gives all the messages below. To tie each to its cause, it was also run with `-leave-out` set to all else. With everything left out, that release passes.

| Drawn | Message | Bug |
| --- | --- | --- |
| outages, sizes | A cut-off is missed, and the last good one expires | E1 |
| outages, clocks | Listed out of order, and the newest expires | E2 |
| emptied (seeds 1 to 3) | An emptied folder is saved | E3 |
| busy | The last good one expires | E4 |
| twins | A false alarm | E5 |
| outages, tidying | A copy is not listed as its original was | E6 |
| old | A whole one is called shrunk | E7 |
| partial (seeds 0 to 3) | An attack is missed, and the last full one expires | E13, E14, F100 |

At first it missed E4, although it drew two busy nights and an attack. Each source also saved a dump, and that ended the run of unusual backups. One source now saves nothing else.
