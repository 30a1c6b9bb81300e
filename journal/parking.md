# Keeping backups while a site is away

## The problem

Every commit needs both sites. So with one away nothing is protected: three nights cost 156,000 backups, and databases fill their disks with
log segments that they cannot archive. Each refusal also took 14 s. The five promises must stay word for word, and the first forbids calling
anything saved that one site has alone.

## The design

A **parked** backup is a complete backup that one site keeps for the other. It is not a backup yet. Its record is in a table of its own, so no
listing, policy, total or comparison of the sites can mistake it for one. Only three things count it on purpose: cleanup's roots, the repair of keys, and reads by ID.

| State | In the home's log | Leaves by |
| --- | --- | --- |
| Upload that may park | An upload like any other | A commit, an abort, or a call that finds the twin away |
| Upload, alone | The same, but it stores, claims and confirms at this site only | `park`, or an abort |
| Parked | A record with its refs and this site's key. No timeout or abort ends it | `unpark`, an erasure, or a tombstone at either site |
| Being committed | An ordinary backup with an open commit intent. Clients still see it as parked | The twin's decision (R5) |

For example, west is down, and a client backs up with `--park`. East opens the upload alone, writes its packs and key, logs the record, raises its marks,
and the client exits 9. When west is back, east's leader takes up to 512 parked backups at a time:

1. West logs `expect` for each. That opens an upload whose one checkpoint is all of the backup's refs.
2. West copies the packs that it lacks, and stores again any slot that its cleanup had reclaimed. It gets the key.
3. East claims the refs at both sites (R4), and both say that they can read them (R19).
4. East logs `unpark`, which files the backup under a commit intent. West decides, east settles, and both raise their marks.
5. East deletes the parked record.

Step 4 carries the fence from before step 1. The fence moves whenever either cell compares itself with the other, so nothing is committed on the word of a twin that has lost its disks since.

The upload of step 1 holds no epoch, so a copy that takes days does not hold up west's cleanup. Say that it was logged in epoch *e*. Cycle *e*+1 may have taken its marks
already, but can only condemn a slot that step 3 found live. Every later cycle has the checkpoint among its roots.

### Why the promises hold

| Promise | Why |
| --- | --- |
| 1. Saved means saved twice | There is no new way to commit. `unpark` follows the same storing, claims and word from both sites as any commit. Until then the backup exits 9 and is in no plain listing. |
| 2. Locks hold | A parked backup has no lock to shorten. One that asks for a lock cannot be erased, and the lock counts from the commit, so it ends later than asked. |
| 3. Erased means gone | An erasure takes the steps of R5 and R15: both sites log a tombstone, destroy their shards and see the leases out. `unpark` and `expect` both stop at a tombstone. |
| 4. Cleanup is safe | At home, the record's refs become roots in the entry that ends the upload. At the twin nothing is assumed: all refs are pinned, then restored, then claimed. |
| 5. Listings agree | Parked backups are not listed as committed. Their commit follows R6. |

### The marks

A parked backup is in one log, so the twin cannot tell a cell that it has forgotten one. The marks hold a stamp that rises with each. A cell whose log is below it serves nothing,
as if it had forgotten a commit. If its twin is current, it catches up and records `lost-parked`.

The stamp is the date in microseconds or the last stamp plus one, whichever is more. A plain count would let the disks of a history that was given up pass the marks of a later one.
The marks drop the stamp once nothing is parked. Otherwise a cell on old disks would stay closed over parked backups that its twin had long had.

## Options weighed

None of the others was built.

| Option | Why not |
| --- | --- |
| Commit at one site, and copy later | It breaks promise 1, and the other site may have reclaimed chunks that the backup inherits. |
| Leave it an open upload that never times out | Five tasks walk all open uploads every few seconds, and there would be 156,000. Every path that ends an upload would need an exception, and a missed one destroys an acknowledged backup. An upload's key is not repaired. |
| File it as a backup with a flag | Every reader of the catalog must then learn to skip it, and a missed one calls it committed. |
| Log the commit at once, and let the twin fetch the key and packs afterwards, as it does after a restart | The least code. But the twin would list, as unconfirmed, backups that it could not restore for hours. |
| Have a node restore it and back it up again | New refs, so every tree is rewritten and the home stores everything twice. |
| Let the client choose to park when it begins | A dump cannot be read twice, so a site that fails in its middle would lose it. The server now switches the open upload. |

## Smaller decisions

- **Each byte crosses once.** A pack that was written alone has a mark in its ID. A refill, a commit and a new backup that finds one of its chunks all ask the same node of the twin to copy it.
- **Its date** is that of the one site's voters. If the commit shows that those were fast, it goes right after the backup that it followed, so that it passes no newer one.
- **Policies** keep each period's first backup. One that was parked may turn up as the first after another has had that place, so both are kept.
- **`--once`** refuses other bytes than this site knows of. If a committed backup has the same bytes, the repeat is parked all the same, since one site cannot extend a retention. Refusing would stop a database's archiving for the whole outage.
- **An erasure of a parked backup is never cancelled** for lack of a driver, only completed. The twin has no record whose history could outrank a tombstone that comes back on old disks.

## Three nights, measured

`bench night --site-away` parks nights 2 to 4, and starts the other site as night 5 opens. The aim is to commit all within twice those nights' usual time. The first design missed it.
These are single runs on three cores of a crowded machine, so the processor times say more than the windows.

| | Scale 0.03, 16 nodes, both sites | The same, a site away | Scale 0.1, 32 nodes, a site away |
| --- | --- | --- | --- |
| Backups at once | 128 | 128 | 2,048 |
| Nights 2 to 4 | 11.0 s, 19 CPU s at the nodes | 20.2 s, 38 CPU s | 70 s, 149 CPU s |
| Night 5 | 3.5 s, 6.5 CPU s | 20.9 s, 52 CPU s, with profiling | 101 s, 272 CPU s |
| All committed after | | 27.5 s for 4,680 | 151 s for 15,600 |
| Sent in the four nights, and crossed the link | | 55 and 71 MiB | 202 and 277 MiB |

No backup failed, and the link carried about the usual 1.3 times what was sent. Night 5 sent over twice its usual bytes, probably since a two-site backup does not build on a parked one.

Parked backups were not gathered in groups, so each small one had packs of its own. The twin asked for, coded, synced and registered each pack by itself, and the profile was spread over those calls and syncs.

Whether parking's hooks slow a two-site night is open. Three pairs of small runs showed about 15% more processor time, but the newer build always ran second, with the earlier runs' clusters still up on the same cores. It needs an idle machine.

## Parking in groups

A small backup now joins a group whose steps for the twin do nothing, and whose commit parks its members. That took one flag in the log, and no second protocol.
These are single runs at scale 0.05, on 16 nodes and three cores of a crowded machine.

| | Both sites | Parked one by one | Parked in groups |
| --- | --- | --- | --- |
| Nights 2 to 4 | 8.5 s, 16 CPU s at the nodes | 23.0 s, 41 CPU s | 9.8 s, 14 CPU s |
| Night 5 | 2.0 s, 3.7 CPU s | 18.9 s, 49 CPU s | 13.3 s, 32 CPU s, with profiling |
| All 7,800 committed after | | 28.9 s | 14.3 s |
| Sent in the four nights, and crossed the link | 78 and 95 MiB | 98 and 127 MiB | 101 and 113 MiB |

That is 1.7 times the usual nights. A later build, with a faster ordinary night, took 15.2 s against 7.0 s, which is 2.2 times, though other tests began to load its cores during that run.
**So the aim is not shown to be met.** It needs alternating runs on an idle machine, at full scale.

The profile of night 5 is now flat. The catalog takes 9%, and the returning site's refill of its index about as much.

**Chunks stored twice (N42).** If both sites park the same new file during a cut, each writes its own chunks, and its tree names them. A ref never changes, so both copies stay while those backups live.
Only rewriting the trees could undo that, at more cost than the space. Later backups give up the second copy. This is one proven cause of the duplicates that the recorded check saw, and perhaps not the only one.

## On an idle machine

Six runs at scale 0.25 on 32 cores, each just after an ordinary one. The even ones kept 64 table files open, and the odd ones 256.

| Run | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Nights 2 to 4 with both sites, s | 5.40 | 5.25 | 4.91 | 4.85 | 5.16 | 4.84 |
| Night 5 after the return, s | 7.40 | 7.00 | 5.18 | 6.95 | 6.00 | 5.90 |
| All committed after, s | 13.08 | 10.72 | 11.46 | 13.18 | 10.25 | 10.26 |
| That, over the three nights | 2.42 | 2.04 | 2.33 | 2.72 | 1.99 | 2.12 |

**The aim of twice is missed in five runs of six.** The time includes the start of the site's processes, which would count for less at full scale. That was not run.

Over nine tenths of the bytes had crossed when night 5 ended, and the commits went on for seconds more. That suggests that the four lanes, which wait for the link and for syncs, set the pace.

**Tried, and taken out.** Sixteen lanes (7032e752), together with one place in the window of copies for a pack that several lanes want (18ffb1e6). They were timed only on two busy cores, at scale 0.04, in two pairs.
All were committed after 19.4 and 25.3 s, against 16.1 and 19.9 s, and night 5's p99 was 11.9 and 14.5 s, against 6.6 and 6.7 s. The processors set the pace there, so idle ones may yet gain.
The number of lanes would then have to follow the time that clients leave free.

## A short cut, without parking

A cut of 45 seconds failed every backup that was sending (N32), since the client waited only while both sites had enough nodes.
A cell now also says whether it is cut off: it runs, and no node of its twin answers. A backup that is under way then repeats its call for five and a half minutes.
Its heartbeats need only its home, so the upload stays open. Nothing else changed at the nodes.

Two kinds still fail soon. One that began in the cut has nothing to lose, and a night's machines should not pile up. One that has its own connections refused by the other site knows that no link is to blame.

After a longer cut, the next try finds the chunks in the index. The last checkpoint cannot be logged without the twin, so a cleanup in between may take up to the last minute's.
Logging those at one site would have needed a new command, for a minute of sending.

## The rules for wrong clocks

- A backup that the other site saved goes before a parked one if its date is earlier, since its commit may have been in doubt throughout.
- Where a site's clocks are seen to be wrong, the client's clock counts, within the bounds that the servers know.
- Two dates are too close to order if they lie within `max-skew`, plus whatever error the clocks have been seen to have.
- If the sites' clocks are over a day apart at a parked backup's commit, the earlier site counts only if the client's clock agreed with it too.

## The exact rules

[The manual](../docs/site-away.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Parking backups

`--park` changes nothing while both sites answer, so it can stay in a nightly script. [Central jobs](../docs/jobs.md) park unless they opt out.
A backup that is running when the other site goes is parked too, even a stream. Without the flag, it would [wait five minutes](../docs/backup-reference.md#failures-and-interruptions) for the link.
If the link fails during the commit, the command exits 6: look for its ID in `list --parked`, and then in `list`.

| While a backup is parked | |
| --- | --- |
| Listing | Only `list --parked` shows it. That asks each site that it can reach, unless you give `--site`. |
| Restoring | Give its ID. Only the site that has it can restore it, and the other exits 5. |
| The next backup | It sends only what has changed since this one. |
| Erasing | It needs both sites, and exits 3 if the backup has asked for a lock or is under a hold. |
| Locking and redacting | They exit 5. |
| `find` and cases | They do not search it, and say so. A case on its source waits for it before it closes. |
| Quota | It must fit, and counts. If both sites park, each can use all the room that was left. |
| Monitoring | `status`, the report and the alert `LockvaultBackupsParked` count it. The report lists its source as missed. |

An unknown ID also exits 5 while a site that may have parked it does not answer.

### When the site is back

The nodes commit parked backups by themselves, whatever the quota, and `status --wait-healthy` waits for that. Each keeps its ID. Its `--keep` and `--lock` count from the commit, so nothing expires while it is parked.
If a policy has already chosen another backup for that day, week or month, it keeps both.

Committing a parked backup costs about as much as saving it, so the first night after a long absence is slow. `bench night --site-away` measures that.
If both sites parked the same new data, it is [stored twice for a while](../docs/cleanup.md#chunks-that-are-stored-twice).

### Which backup is newer

A parked backup keeps its date, and never becomes `latest` over a newer backup. Whatever the clocks say, it comes after the backups that its site already had, and before those that were saved after the sites met again.
The one exception is a backup that the other site saved with an earlier date, which goes before it.

If both sites parked backups of one source, their dates order them. If the dates are too close to be sure, a policy keeps what it would keep in either order.
A backup that was parked under fast clocks gets the latest date that it can have had. The journal has [the rules for wrong clocks](parking.md#the-rules-for-wrong-clocks).

### A backup that awaits an officer

A site that is cut off does not hear of the other's revocations, and goes on parking for a revoked credential. So the parked backups of a revoked or suspended credential wait, even those from before the revocation.
`status` warns of them, and `list --parked` marks them. A compliance officer decides:

```sh
lockvault admit 3f9c2a71          # it is committed
lockvault erase 3f9c2a71 --yes    # this works even if it asked for a lock; release any hold first
```

If the `revoke` command itself reached the site, up to 1,024 backups that it had parked by then need no officer. That does not apply to a name that had been revoked before.

### A site that was replaced

Stop the nodes of a site that you replace, because they cannot learn of it while they are cut off. A client that reaches only that site parks its backup there and exits 9, and that backup is never committed.
A client that also reaches the surviving site learns of the replacement: its backup exits 5, and its hold goes to the new site.

### Old disks

A cell that starts on disks which lack a parked backup [serves nothing](../docs/runbook.md#old-disks-and-no-twin) until its right disks are back, it reaches its twin, or an administrator runs `site accept-old`.
The twin never had the parked backups. So put the right disks back **before** the link. Otherwise the cell goes on without those backups, and records `lost-parked` in the audit trail.

### Names that are saved once

With [`--once`](../docs/backup.md#saving-a-name-once) and `--park`, the result depends on what the site has under that name:

| The site has | Result |
| --- | --- |
| Other bytes | Exit 3, as usual. |
| The same bytes, parked by the same credential | The command prints that backup's ID. |
| The same bytes, saved | They are parked again, because one site cannot extend the saved backup's retention. |

Once the sites have met, a parked name is taken at both. Other bytes exit 3, and the same bytes exit 5 until it is committed. The command that parked it exits 9 again at that site.

Two sites that are cut apart may park different bytes under one name. Both are committed: the second is listed with `clashes`, and the audit trail gets a `name-clash`. `cat --once` and `wal-fetch` then exit 3 until you erase the wrong one.

`cat --by-name` and `wal-fetch` exit 5 for a name that is only parked, and read it if you add `--parked`. They cannot know of one at a site that does not answer.
If a site answers but has too many nodes down to search, a missing name gives exit 5 and not exit 4. To finish a recovery without that site, stop the rest of its nodes.

### From Go

Set `BackupOptions.Park`. A parked backup returns its result together with an error of kind `client.OneSite`, as do `Hold`, `HoldSources` and `Revoke`. `ListOptions.Parked` lists parked backups, and `Client.Admit` admits one.
