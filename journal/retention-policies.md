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

## The exact rules

[The manual](../docs/retention.md) has what a user acts on. These are the fine cases, as of 0.8.0. Since 0.9.0 an expiry also needs [a witness](expiry-by-witness.md).

### What is kept

A policy counts each source by the servers' dates. It also counts each [series](../docs/retention.md#a-source-that-saves-several-things) alone, such as one folder or one database. A backup expires only if none of these rows keeps it, under any policy.

| This backup stays | Until |
| --- | --- |
| Each period's **first** | The policy's number of periods has passed. Later backups cannot displace it, however many an infected machine sends. |
| The newest of each series | A later one takes its place. A job that is retired keeps its last backups until you erase them. |
| One that has files which all later ones [leave out](#backups-that-leave-files-out) | A later one leaves out no more. |
| The last good ones before [an alarm or a doubt](#after-an-alarm) | 30 days after it, and for as long as any period whose own backup may be bad. |
| The last one before a backup that has [shrunk](#backups-that-have-shrunk) | It is 30 days old. |
| One that is locked, held, damaged or unconfirmed | That ends. |

A complete backup takes a period from an incomplete one, and one of full size from a shrunk one. Likewise the newest complete backup stays, and the newest of full size, and the newest that is both. Damaged and unconfirmed backups never count as the first or the newest.

A backup with its own `--keep` follows that alone, and counts for no period. Give one to each link of a chain that must not be thinned, such as [a database's log](../docs/postgresql.md).

### What is locked

A policy that locks a period locks these backups, each from its own date:

- The period's first backup of the source, and of each series that has at least two backups.
- A later one of that series which [leaves out less](#backups-that-leave-files-out).
- The last good backup, if the period's own was made [after an alarm](#after-an-alarm).
- A backup with its own `--keep` that comes first, beside the period's own.
- The period's next backup, if the locked one goes while that is still younger than the lock's length.

A new backup gets its lock within about 30 seconds. An erasure, a redaction or the end of a `--keep` that comes sooner sets the lock first, and so is refused. Every lock is in the audit trail, and removing a policy ends none.

### Dates in names

A date that is written year first, and is within three days of the backup, is not part of a name. So `db-2027-01-08.sql` continues `db-2027-01-07.sql`.

Such a backup counts both in the period in which it was made and in the one that it names. If the folders of Saturday, Sunday and Monday are all saved on Monday, each is its day's backup.
A name gives a weekly, monthly or yearly lock only if the job had not run for six days. A job that runs more often has one in each such period anyway.

| After the date | Example | The backups are |
| --- | --- | --- |
| A time with a `T` or a colon | `db_20270108T100215` | One series, which is thinned |
| The backup's own start, in three parts | `db_2027-01-08_10-02-15` | The same |
| The backup's own start, written otherwise | `db_20270108_1002` | Compared and locked as one series. Each number keeps backups of its own, since it may be a port or a ward. |
| Any other number | `db_20270108_5432` | A series for each number |

Names from `date +%s` or `mktemp` are new in each run, so all of those backups stay. Use `--as` to save such a folder under one name. `backup` warns of a name that seems to change in this way, and `policy preview` counts the backups that stay for it.

### Backups that leave files out

No backup gives way to one of its series that leaves out more. So a folder may have a full job and a quick one, and adding an exclude never expires the last backup without it.

- A backup leaves out more if it has a pattern that the other lacks, or `--one-file-system` or `--exclude-caches` where the other has not. Patterns are compared as text, without the run's own date. If they differ every night, every backup stays.
- So does one that could not read a folder, a file of 16 MiB or 25 smaller files which an earlier one has, or that has over 64 files torn or unread.
- A few files may be torn or unreadable on any night. The last whole copy of each stays until a later backup has one.
- A backup can list about 4,096 paths that it could not read. If an earlier backup has one of the rest, that backup stays until a later one can list them all. An older client does not say which they are, so there a deleted file counts too.
- If a period's first backup leaves out more than a later one, the period keeps both. It locks both if the first leaves out all that the later one does, or if the two jobs take turns.

### After an alarm

An [alarm or a doubt](../docs/ransomware.md) counts for the whole source, since whatever has encrypted one job's files may have reached the others. The **last good backup** is the one that the suspect backup was compared with.

- For 30 days, policies keep each job's last backup up to that one, and each job's last before the alarm. They keep the suspect backup too.
- A period's first backup may be bad if it was made after the last good one, and no more than 30 days after the alarm. The last good backup is then kept and locked for that period too. So is the period's own job's last backup up to it.

Say that a machine is encrypted on 20 March, and nobody notices. April's monthly backup is worthless, so the backup of 19 March gets the seven-year lock as well. A false alarm costs the same: about one more locked backup for each job.

A backup that has yet to be compared, or whose alarm was withdrawn, keeps the ones before it for 30 days too. It locks nothing.

### Backups that have shrunk

A backup is marked as shrunk if it is under half the size of its job's last backup of full size, parked or not. A dump that was cut off and a stray `CACHEDIR.TAG` both look like that.
The backup exits 0, and the mark shows in its result, in `list` and in the report. Once the full-sized backup is over 30 days old, by date and by countdown, the smaller size is the normal one.

Until then policies keep that backup, the last complete one of full size, and the first shrunk one. If a shrunk backup is under half the size of the shrunk one before it, both stay for 30 days.

A redaction neither adds nor removes the mark. `--keep` and `erase` ignore it.

### Changing a policy

`set` and `remove` take effect after the cluster's [`policy-delay`](../docs/install.md#the-plan), which is 3 days by default and applies to the first policy too. They also wait out any [pause](#after-the-sites-have-been-apart).
Until then `policy undo` withdraws the change, and a second change replaces it and starts the delay again.

While changes wait, a backup expires only if the policies in force would expire it, the changed ones would too, and none of the changes would lock it.
So nothing goes sooner than the preview says. Removing a source's only policy stops its expiries at once.

### After the sites have been apart

You cannot lock a backup while a site is down or the link is cut. So that you can try again, **nothing expires until the sites have been back in touch
for as long as they were apart, up to a day.** That goes for `--keep` and for policies. Erasures are not put off.
Time in which neither site's cell 0 answers counts as time apart in the other cells, since no source can be held then.

Once `status` shows both sites, repeat each `lock` that was refused. `gc --wait` says what is waiting:

```console
$ lockvault gc --wait
Reclaimed 0 chunks at east.
Reclaimed 0 chunks at west.
Put off the expiry of 212 backups for another 2h41m7s, since the sites have lately been out of touch. Repeat any hold or lock that was refused meanwhile.
```

It exits 0, and `--json` has the figures in `put_off` and `put_off_seconds`. If 10 seconds or less are left, it waits and expires the backups.

- The pause is counted in running time, so no change to a clock shortens it. It outlasts restarts.
- Separations add up. After 3 hours apart, 1 in touch and 2 more apart, 4 hours are left. A silence of up to 4 seconds does not count, since requests wait that long.
- Each cell counts its own time apart from its twin at the other site.
- Time in which both sites are off adds no pause. The [countdowns](../docs/locks.md#when-a-lock-ends) stand still then, so each backup has as long left as when the power failed.

### When policies act

Each cell's leader looks at the policies every 30 seconds, and `gc --wait` applies them at once. While both sites are up, `list` and the report first set the locks that are owed, and `case show` counts them as set.

A backup that only a hold kept goes within an hour of the release. One that is being redacted counts as its copy will.
A cell that reaches neither site's cell 0 goes on locking by the policies that it knows, and expires nothing.

### Wrong clocks

Wrong clocks cannot hurry a policy. A backup that has lost its place expires only when it is also old enough by its [countdown](../docs/locks.md#when-a-lock-ends),
which no clock moves. That age is all the periods that are kept, less one period and one day. Under `--daily 7` it is 5 days.

If the dates go back by over an hour, as when fast clocks are put right, a period that comes twice keeps and locks a backup from each time.
Where dates cannot say which of two [parked backups](../docs/site-away.md#which-backup-is-newer) is newer, a policy keeps what it would keep in either order.

The delay of a change must pass both by date and by countdown. The first site's cell 0 holds that countdown. If it loses its log, the delay starts again, and `policy list` shows the new date.
