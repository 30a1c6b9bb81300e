# The restore storm

`lockvault bench storm` on 16 nodes and 32 cores, which other heavy work shared in every run. Each figure is the
median of three rounds. "Fresh" is after night 1 and "aged" after night 30, both with a site and a leader dead.
No run made an index lookup, and every byte matched.

| Run | Fresh, s | Aged, s | Ratio | Nodes' CPU, s | Pack reads a MiB | Bytes read a byte |
| --- | --- | --- | --- | --- | --- | --- |
| Stand-in, 22 MiB | 0.19 | 0.14 | 0.72 | 0.9, 1.4 | 21, 156 | 1.04, 1.86 |
| 2.0 GiB, batches fetched singly | 0.88 | 1.51 | 1.72 | 7.8, 17.0 | 1.8, 10.5 | 0.45, 1.24 |
| 2.0 GiB, eight batches fetched together | 1.03 | 1.59 | 1.54 | 10.1, 17.5 | 5.1, 8.0 | 0.87, 1.09 |
| The same, reading only the bytes wanted | 0.86 | 1.68 | 1.95 | 9.4, 17.0 | 2.7, 7.8 | 0.37, 0.51 |
| 5.9 GiB, reading across gaps (kept) | 4.48 | 6.40 | 1.43 | 21.3, 32.5 | 2.6, 3.8 | 0.58, 0.70 |

The last run had a load average over 300 and a lowered priority, so its wall times say little. Its CPU, with the load
generator's, was 43.5 s fresh and 58.5 s aged. The stand-in's ratio is noise: its CPU rose from 1.6 to 2.1 s.
The fresh storm passed 2 GB/s at 2 GiB, and the aged one did not (1.3 to 1.4 GB/s). The runs at 10 GB are [below](#at-10-gb).

## Why an aged backup costs more
After 30 nights a server's chunks lie in about as many packs, between chunks that later nights replaced. In the
first aged profile, 5.9 s of the nodes' 13.8 went to reading shards, 3.7 s of it in `pread`.

1. **Guess: the same packs are read again by each 2 MiB batch.** The client now sorts the refs of eight batches
   together and divides them among its calls by pack. Pack reads fell from 10.5 to 8.0 a MiB, and the nodes' CPU did
   not move. A 10 MB server touches nearly that many packs anyway. It is kept, since a group holds 16 MiB and real servers are larger.
2. **Guess: too many bytes are read,** because each small piece filled a 16 KiB window. Reading exactly what was
   wanted halved the bytes, and again the CPU did not move. Not kept.
3. **So the cost is the number of cold reads:** each chunk is four pieces of about 4 KiB on four disks. A shard's reader
   now takes pieces up to 32 KiB apart in one read of at most 256 KiB. It was run only at 5.9 GiB, where the other
   variants were not, so its share of the better ratio is unknown. The next step is that comparison.

Rewriting scattered chunks at backup time would cure it, and was ruled out: each chunk is kept once per site.

## Critical restores
Nodes let critical reads in first and narrow the rest. That was not enough at the start of a storm, when 190 other
clients each dialled every gateway at once. A client now starts with two large reads and adds one for each answer, and
a critical one starts with all 32. In two storms each way at 1.8 GiB, 7 and 7 other restores ended before the last
critical one without this, and 2 and 2 with it; the critical ones took 0.22 and 0.20 s, against 0.22 and 0.12 s.

They then still took two to four times as long as they do alone (5.9 GiB, aged: 1.05 s against 0.44 s, with the median of the others at 5.6 s).
All 200 clients share the nodes' cores here, and handshakes and opens have no priority. At the stand-in's size those are nearly
the whole restore, so marking one critical does little: 57 to 158 of the others ended first.

### Making the others stand still
One read at a time on each node was still enough to keep the clients' cores busy, and a node yielded only once a
critical read had reached it. Now a critical open or read stops the others' reads on every node of the cell, and their
clients then have nothing to decrypt. A long critical restore may be too slow to use the room, so the stop lasts five
seconds at most, and then a quarter of the time. 100 servers, 5 critical, 547 MiB, after one or two nights; each figure
is one storm's median of three rounds, at loads of 50 to 180:

| The others stop for | Critical, against alone | Others that ended first | The whole storm, s |
| --- | --- | --- | --- |
| Nothing (six storms) | 2.0 to 4.9 | 4 to 23 | 0.25 to 0.58 |
| 200 ms after each sign (four) | 1.3 to 2.7 | 0 | 0.63 to 0.73 |
| 80 ms (four; kept) | 1.3 to 2.3 | 0 | 0.36 to 0.45 |

Alone they take 0.03 to 0.11 s, and the ratios come from times cut to 0.01 s. With 80 ms they ended 0.02 to 0.04 s
later than alone. The others' handshakes and opens still run meanwhile. The price is about a tenth of a second for the storm.

## Two more tries at the aged storm
One cluster of the same size, 20 nights old, with the variants taking turns, at loads of 500 to 1,500. The nodes' chunk
caches were emptied between rounds. Nodes' processor seconds in three rounds each:

| | | MiB read |
| --- | --- | --- |
| As it is | 3.87, 4.08, 3.80 | 688 to 715 |
| Never reading a small pack whole | 6.06, 3.82, 4.18 | 675 to 1,055 |
| Turning off the kernel's read-ahead | 4.05, 4.02, 4.27 | 678 to 719 |
| Both | 3.78, 3.72, 3.93 | 671 to 694 |

Neither helps, and neither is kept. The fresh storm cost 3.1 to 3.8 s there and read about 550 MiB. With the usual
30-second cache it often reads under 400 MB, so the benchmark's later rounds are probably not cold on the nodes, and
part of its ratio may be the cache's doing. Replies are no longer joined before they are sent, which was about a
twentieth of the nodes' profile. The rest of that profile is a third system calls
and a sixth copying.

## Who may be critical

Any credential could mark its restore critical, so a few taken-over laptops could have held real ones back. The
gateway now grants it to the restore role alone (`TestOnlyTheRestoreRoleOrARecoveryCredentialMakesARestoreCritical`). Others are served
at the ordinary priority and told so: refusing them would fail a script in the middle of a disaster. A role of its
own was not added, since the people who rank restores are those who hold this one. Recovery credentials came later, and may be critical too:
an administrator gives each out during an outage, and without this a replacement that runs its own part of a plan could not go first.

## At 10 GB
On a quiet machine, and with the nodes' chunk caches now emptied before each round, as well as the page cache.
Replies were by then lent instead of allocated, and a client opened a further gateway only for each fourth read.

| One storm each | Fresh, s | Aged, s | Ratio | Nodes' CPU, s | Pack reads a MiB | Bytes read a byte |
| --- | --- | --- | --- | --- | --- | --- |
| Shards read one after another | 3.89 | 6.49 | 1.67 | 40, 72 | 1.9, 5.1 | 0.55, 0.88 |
| Asked for together, and no kernel read-ahead | 3.42 | 5.94 | 1.74 | 39, 70 | 1.8, 5.0 | 0.52, 0.85 |

The nodes ask for 9 GB, but the kernel read 12, because this disk's read-ahead is 8 MiB. We guessed that those bytes were the
limit. The second cluster was restarted for each variant, and restored by 200 processes:

| | Seconds | GB from the disk | Thousands of reads |
| --- | --- | --- | --- |
| One shard after another | 6.37, 6.72 | 12.3, 11.9 | 217, 217 |
| The same with no kernel read-ahead | 8.96, 6.77 | 6.8, 5.7 | 274, 218 |
| A request's shards asked for together (kept) | 5.82, 5.10 | 10.0, 9.3 | 206, 193 |
| The same with no kernel read-ahead | 5.78, 6.01 | 6.8, 7.6 | 198, 221 |
| Always whole shards, with no kernel read-ahead | 5.63 | 11.5 | 109 |

Halving the bytes gained nothing, and halving the reads little. What helped was not waiting for each read before asking
for the next. Whole 2 MiB stretches in huge pages, tried at 2 GB on a shared machine, doubled the system time.
What remains is the work for each of 200,000 shard reads, which nearly doubles the nodes' CPU; clients and nodes together
use 116 s of the 32 cores.

These restarts also showed that a node scrubs from its start, which after a disaster is just when restores need the
disk. A busy node's scrub now rests like its other upkeep.

At this size critical restores ended 0.05 to 0.28 s later than alone, which is 1.06 to 1.53 times as long, and always before all others.

## The disk is the limit

We had blamed the nodes' work for each read. The disk's counters say otherwise: its queue of 256 held 220 to 245 requests on average
through an aged storm. By itself it gives 105,000 reads of 4 KiB a second, or 2.0 to 2.6 GB/s in large ones. A server wants about 5 of
the 30 pieces in a night's shard, and comes back to that shard later. The rest belongs to the older backups that are kept.

One cluster of 10 GB on a quiet machine, with the variants taking turns. All but the first also kept their files open, read 1 KiB
for a table, and all but the first and last read across gaps of only 8 KiB. CPU and the disk's counts are from the last round.

| | Aged, s | Nodes' CPU, s | Thousands of reads | GB from the disk |
| --- | --- | --- | --- | --- |
| Shards up to 64 KiB asked for whole | 5.64, 5.58, 5.59 | 64 | 212 | 10.2 |
| Up to 512 KiB | 5.32, 5.30, 4.99 | 50 | 112 | 11.8 |
| The same with no kernel read-ahead | 4.91, 5.33, 5.28 | 54 | 113 | 11.6 |
| Tables first, then exactly the pieces wanted | 4.79, 5.82, 5.81 | 63 | 260 | 6.5 |
| Direct reads, past the page cache, and three times as many at once | 10.93, 11.82, 10.72 | 80 | 436 | 6.5 |

After a restart the first variant took 4.68, 5.27 and 5.38 s, so the differences in time are within the noise. Letting three times as many
reads in, or fetching 48 MiB at a time, gave 4.5 to 5.8 s. The fresh storm took 3.16 to 3.97 s as it was, and 3.05 to 3.56 s with the third variant.

Only the 512 KiB is kept (eec1f3f): it is one constant, and halves the requests. At 2 GB on a shared machine it took them from 34,000 to 17,000 with no clear change in time.
Reading exactly needs too many requests, and reading whole too many bytes. Either is about 5 s of this one disk, which seven nodes share.
A fresh backup is 4.4 to 5.5 GB in 30,000 reads, and bound by the processors. Only storing a chunk twice would make the two alike.

## Critical restores at the stand-in's size

On a quiet machine they took twice their time alone, not the three to five times seen on a shared one. Milliseconds from the start until the
last critical restore passed each step; aged, the medians of 15 rounds, with the variants taking turns:

| | Connected | Opened | Done | Others done first |
| --- | --- | --- | --- | --- |
| Alone | 4 | 22 | 35 | |
| In the storm | 17 | 53 | 75 | 18 |
| Others' openings wait while the hold lasts | 15 | 48 | 67 | 9 |
| Others' small reads wait too | 18 | 49 | 73 | 14 |
| Others' openings wait one hold, before and after | 17 | 49 | 71 | 10 |
| That, and the key is fetched while the lease is taken (kept, ebf152d) | 18 | 39 | 59 | 7 |

The whole storm took 180 to 190 ms each way. An opening used to wait for the lease, the audit entry and the key in turn, each behind its own batch.
Of the 24 ms that remain, 14 are 190 other handshakes on the same cores, before a node can know who is calling. A mark in the TLS hello could
rank those, but anybody could set it.

## The exact rules

[The manual](../docs/recover.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### The plan

| Key of a step | Meaning |
| --- | --- |
| `sources` | A name, a quoted pattern with `*`, `?`, `[a-z]` or `{a,b}`, or a list of those. A pattern also matches a source of that very name. |
| `to` | An absolute path. `{source}` stands for the source's name, in which `/`, `\`, `:`, `%` and a first `.` become `%XX`. |
| `critical` | With `true`, these go first, and the servers serve them ahead of other restores. |
| `at` | Replaces the plan's. |
| `job` | Takes only the backups of this [job](../docs/restore-reference.md#jobs). |
| `saved` | Takes only the backups of this path, stream or image. It may be a pattern, such as `'db-*.sql'`. |
| `paths`, `overwrite`, `delete`, `numeric-owner` | As the [flags of `restore`](../docs/restore-reference.md#flags-of-restore). |

A source that is named in full is restored by each step that names it. Any other is restored once for each `job` and `saved`, by the first critical step that matches it, or else by the first that does. So a last step with `'*'` means all the rest.

Two sources cannot go to one folder in one run, nor one under the other, even through links or bind mounts. All servers may share one `to` if each runs only its own part.

A plan restores files. A database's base backup and log need [their own steps](../docs/postgresql.md#recovering). Keep WAL sources and [S3 buckets](../docs/s3.md) out of its patterns, and copy a bucket with an S3 client.
A step restores one backup, so it exits 2 if it takes in an S3 object or a name that was [saved once](../docs/backup.md#saving-a-name-once) beside any other.

### Restoring in place

A backup of `/home` alone has that as its top. This step [refuses](../docs/rollback.md#destinations-that-are-refused) it and changes nothing, so give that server a step with `to: /home`.

The other guards of a [rollback](../docs/rollback.md) apply too. Where one asks for `--path .`, as on a replaced disk, write `paths: [.]`. Where one asks for `--yes`, give that to `recover`.

### Sources with several jobs

Write a step for each [job](../docs/restore.md#a-source-with-several-jobs) that you want back:

```yaml
restore:
  - {sources: 'db-*', job: files, to: '/srv/recovered/{source}/files'}
  - {sources: 'db-*', saved: records.sql, to: '/srv/recovered/{source}/dump'}
  - {sources: 'ward-*', job: fullest, to: '/srv/recovered/{source}'} # the full job, not the quick one
```

If a step takes in two [active jobs](../docs/restore-reference.md#jobs), that source fails with exit 2, in a rehearsal too. The message has a backup's ID for each job.
If the source's other recent backups are not of an active job, its newest is restored and a note names them.

If a backup's key is lost, it may be the one that `saved` asks for. Unless another of its job shows otherwise, the source fails, and the message gives an `at` that takes an earlier backup.

### A recovery

No other source starts until the critical ones have ended. Steps run in order, each with its largest source first. Standard error shows the progress every five seconds, and at the end a table lists each source's backup and result.

A failure stops no other source. A source with no backup up to `at` is a failure, and so is a pattern that matches nothing.
The exit code is 0 if all came back. Otherwise it is that of the failures, or 1 if they differ.

### After a failure or an interruption

Run the same command again. You may mend the plan first. It passes over the sources that are back, and resumes the others from the same backups, unless you change `at`.
If a chosen backup has been erased or redacted, its source fails once, and the next try takes the redacted copy or an earlier backup.

The progress is kept under `$XDG_STATE_HOME/lockvault/recoveries`, which `delete` spares, until all is back or the command has not run for three days. Until then it exits 1 with another cluster's config.

### Sources that are already back

A source that is back may be in use. So while any unfinished recovery on this machine remembers it, no plan restores over it, however the folder is spelled. If another recovery is restoring it, this one waits.

| The recovery finds | Result |
| --- | --- |
| The same backup and paths are asked for, and the folder has some of the backup's names. | It is passed over. No contents are compared. |
| The folder is empty, as when a new volume was mounted there. | It is restored again. |
| Another backup or other paths are asked for. | It fails, and nothing changes. |
| Another recovery began to restore it again, and has not finished. | It fails, and nothing changes. |
| The folder, a chosen path or a volume under it has none of the backup's names, or cannot be read. | It fails, and nothing changes. |
| A link to the folder now leads to another that holds files. | A plan that names the link passes over it. One that names the new folder fails. |

If a source came back but for some paths, the next run only adds those. It fails and changes nothing if the step has `delete`, or if a file there differs from the backup's, even in mode or owner. A folder that differs so is named, and left as it is.

A folder that already holds all of its backup's files counts as back. If their metadata differs, root's recovery of it fails.

To restore such a source anyway, stop the programs that use it, and give `--restart --only NAME`.

### A rehearsal

`--rehearse` fetches, decrypts and verifies the same bytes in the same order, with no cache, and writes nothing. It exits 0 only if every source is whole and the deadline would be met.
It reads the site that `--site` names, or else the first that answers, so rehearse each site in turn. The audit trail records each backup as a restore.

It also says what limited it: this machine's processors, round trips, one large source, or the site's disks and network. It cannot see how fast the replacements' disks write.
A site fetches lost chunks from the other one, so use `check --read-data` to learn whether each has all its own.

The last rehearsal of a whole plan is shown in `status`, the report and the dashboard, and under `rehearsal` in their JSON. If a site loses its disks or nodes, its pass is forgotten, so rehearse it again.

A failure stays under `failed_rehearsals`, up to 17 a site, and keeps its [alert](../docs/monitoring.md) even through such a loss. To end it, rehearse that site with a plan file of the same name, and at least half as many sources as the failed one could read.
While a site is down, its result is not shown and its alert is silent.

From Go, use `client.ReadRecoveryPlan`, `Client.Recover` and `Client.Rehearse`.
