# Retention policies

## First of the period, not last
The usual rule keeps each day's last backup. Under it, an infected laptop that sends one more backup replaces the day's good one, and a
monthly lock has no backup to attach to until the month is over. With the first complete backup, a slot never moves once it is filled,
the lock can start at once, and the two sites, which each expire the backups that began with them, agree without talking.
The price is that "yesterday's backup" is the morning's and not the evening's; `--keep-all` covers the recent ones.

Backups that may go by other means (their own `--keep`, damage, an erasure under way) fill no slot. Otherwise the policy would expire a good backup
in favour of one that is about to vanish.

## Counting periods needs a countdown too
"The last seven days that have a backup" reads no clock, which looks safe. But the dates came from clocks: if they race through a week in an hour, seven backups
push out the real week. So each expiry carries the age that the backup must truly have if its slot was lost honestly, and both sites check that against their run time.
`TestR13_ClocksThatRaceThroughTheDaysPushNoDailyBackupOut` shows it.

## Where the work runs
Planning inside the commit would put a read of the source's history on 16 replicas in the nightly window. The leader plans instead, every 30 s, reading only each
source's head unless it has moved. The cost is that a policy's lock starts up to 30 s after the commit. With a policy on every source, and the pass running every second, it was 2.2% of the nodes' samples
in night 5 of `bench night --scale 0.1` (shared machine; the windows themselves were too noisy to compare).

A first version slept until a catalog event woke it. A policy taking effect is a change to the map and raises no such event at the other site, and the end-to-end test
took 30.6 s with a 2 s delay. The pass now runs on its timer alone, and does nothing when there is no policy.

## Shrunk backups
A backup is compared with the last one that had not shrunk, and a commit cannot afford to search for that. A key for each source would cost every commit a write, and need a migration.
Instead a shrunk backup names its baseline, so the newest backup either is the baseline or points to it. Only when the baseline has been removed is the source's list read.

The comparison is made where the record is built, not in the state machine, because after `cell add` the precedent is in another cell. Asking the other cells for every first backup would
slow a new cluster's first night, so a source's former cells are asked only in a cell that was added, and all cells only for a backup that is empty. A cell that an earlier release added is not known as such, and can miss one mark.

## Holds on a source
The map alone could not carry them: nodes learn it late, so an erasure could pass after the hold had exited 0. Copying the hold to each backup misses future ones, or puts work on the commit.
So the map has the list, sealed because every laptop gets the map, and each cell logs a copy that its state machine reads when it decides a removal.
A removal names the revision that its driver knows, so a new or rolled-back cell refuses until it has caught up.
