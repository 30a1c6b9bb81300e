# Saving a name once

## The problem

PostgreSQL asks two things of an archive: take the same file again, and never take other bytes under its name. 0.5.0 took both, and a recovery read the newest, so a clone's rows went live ([N3](bugs/N3-wal-from-a-clone.md)).
Names are only in sealed manifests, so `--by-name` went through the whole source. A check at every commit could not afford that, and nor can a store of objects.

## The index

A row leads from a source and a keyed hash of a name to a backup. The question was how much of the hash to log, since old log files outlast an erasure.

| Option | A lookup among N backups opens | What the master secret and an old log tell of an erased name |
| --- | --- | --- |
| 0.5.0: a tag of 16 bits, made from the ID and the name | It reads all N records | 16 bits for each time that it was saved |
| The whole hash | Only the name's own | Any name that can be guessed, such as a patient's number |
| Always 16 bits | N / 65,536 others: 15 in a million | 16 bits |
| Always 24 bits | N / 16 million others | 24 bits, which picks one patient's number out of a million |
| **16 bits, or 24 if a record has just those, or else 32** | About two others at most | 16 bits, and more only if another backup had the same ones |

These are reasoned, and only the last was built. A name that is saved again and again gives away 32 bits in all, where 0.5.0 gave 16 each time. In a source of far more than 65,536 names most records have 24 bits, which is the price of the flat cost.

A short hash cannot decide anything, so the gateway opens the manifests, and the log only checks that the bucket has not changed since. That is a compare-and-set, and it will serve any other condition on a name. It holds for the members of a group too.

No hash of the content is stored. The gateway compares the chunk keys of the two trees, which is exact because all clients cut alike. A client that cut otherwise would be refused for equal bytes, never accepted for other ones.

Backups of earlier releases have no row, and their entries must replay as they did. One key for each cell holds the order up to which they reach, and a search goes through those by their tags. Filling their rows in from the manifests was rejected: it needs a task, a command and a cursor, and WAL is gone after 37 days anyway.

## Both sites at once

| Option | Verdict |
| --- | --- |
| The twin refuses the second commit | Rejected. The twin judges no commit today, and all the rules for old disks rest on that. Both could also refuse each other. |
| One site is the home of all such backups | Rejected. `--site` must work at either. |
| Both sites reserve at the other, as quotas do | Works, but one of the two trips is needless. |
| **Only the first site reserves** | The second site's log sees every commit: its own, and the first's as a reservation. |

A reservation is lost if the twin goes back to old disks. Each restart moves open uploads to a new round, so a commit names the round of its reservation.

## A repeat

Exit 0 must mean what it would have meant for a new backup. So the first one must be committed at both sites, undamaged, readable at both, and kept and locked for as long as is now asked. A lock could already grow. A keep could not, and has a new change, `KEEP`.
A backup that is asked for once with `--keep` and once without must satisfy both, so it becomes open-ended: a policy may expire it, but not before the period ends.

A first guess was to commit the repeat if the first backup is damaged. The command line's contract says that the same bytes add no backup, so it fails and names the way out.

## Figures

Sixteen nodes and the client shared three cores, with their folders in memory, 20 ms between the sites and a quota on every source. Each figure is the range of three medians of 21 calls through the Go client, with streams of 24 bytes.

| Step | Among 10 to 200 backups | Among 25,000 |
| --- | --- | --- |
| A backup without `--once` | 143 to 147 ms | 136 to 146 ms |
| With it, at the first site | 173 to 178 ms | 163 to 169 ms |
| With it, at the second | 147 to 151 ms | 138 to 141 ms |
| Finding the oldest name, with `Once` | 2.2 to 3.3 ms | 2.4 to 3.5 ms |
| Finding that a name is absent | 1.0 to 1.6 ms | 0.8 to 1.7 ms |
| `wal-fetch` at the end of the WAL, one run | 15 ms | 501 ms |

A million backups were not tried. The reservation could run beside the writing of the key, which would save the first site its 28 ms.

## What remains

- A plain backup may still take a name that was saved once. Readers that ask for `--once` then stop.
- If both sites go back to old disks, save other bytes, and get their newer disks back, both backups stay. Readers stop there too.
- A commit looks in its own cell, and in others only for the source's first backup there. A source that 0.3.0 split, or whose first two backups race with the adding of a cell, can get a second content. Readers ask every cell.
- The hashes are keyed by the master secret, so a new master secret must keep that sub-key.

## The exact rules

[The manual](../docs/backup.md) has what a user acts on. These are the fine cases, as of 0.8.0.

### Repeats and clashes

| The source has | Result |
| --- | --- |
| No backup of that name | It is saved as usual. |
| One with the same bytes | No backup is added. The command prints that one's ID, and exits 0. |
| One with the same bytes, which is damaged | Exit 1. Erase it and try again, or save the file without `--once`. |
| One with the same bytes, which is [still parked](../docs/site-away.md#names-that-are-saved-once) | The command waits up to five minutes for that to be committed, and then exits 5. |
| One with other bytes, saved or parked | Exit 3. |

If two clients save one name at the same moment, even at different sites, only one adds a backup. Backups that were made without `--once` count too. A name is free again once its backup is erased, is redacted or has expired.

A backup without `--once` can still reuse the name. So read with `cat --once`, which exits 3 if the name is stored with two contents. `cat --by-name` takes the newest.

No policy expires a backup that is saved once. Give it `--keep`, or it stays until it is erased. It is never refused as empty or flagged as shrunk.

A repeat extends the first backup's `--keep` and `--lock` where it asks for more, and leaves its labels. After exit 6, repeat it again.
A repeat without `--keep` keeps the backup until it is erased. If it was first saved with neither flag, it stays for the repeat's `--keep`, and then as the policies say.
When the quota or the cluster is full, the client compares the bytes itself, which the audit trail shows as a restore.

## The recipe for PostgreSQL

These are the reasons and fine cases of [the manual's recipe](../docs/postgresql.md), as of 0.8.0.

- **`--once`** accepts the same segment again, as after a crash, and [refuses other bytes](../docs/backup.md#saving-a-name-once) under its name.
- **`--keep`** exempts each segment from all [policies](../docs/retention.md), which would thin the WAL and so leave gaps. Make it two days longer than you want to reach back.
  A moment needs a base backup that is older than it, and younger than the oldest segment. So their policy must keep one for each of the last 37 days.
  It may thin older ones, since each holds the WAL that it needs to start.
- **The `.backup` files** are left out, since no recovery reads them.
- **`recovery_target_timeline = current`** keeps a recovery on its base backup's timeline. Each recovery starts a new one, and PostgreSQL by itself follows the newest.
  A second try, to a later moment, would then stop at the first one's moment with no error.
- **`wal-fetch`** says that the WAL ends only if it finds no later segment of that timeline, no `.partial` one, and no timeline that descends from it and has segments or left it later.
  With `--all` it stops the recovery for any later timeline that has segments, descendant or not. With or without that flag, it stops for a later timeline whose `.history` file has expired.
  Without `--all` it passes over the timelines of a recovery to an earlier moment, so that a second try can go further. To judge this it reads
  the names of all the source's backups, so the last steps of a recovery take longer than the others. Segments that are missing from the very end leave no such trace.
  A missing `.history` file is a gap while the source has segments of that timeline or a later one, and segments of an earlier timeline from before those.
  It is none if the server has that file in `pg_wal`, as the base backups of that timeline do.

`psql` is there to hold a temporary replication slot while `pg_basebackup` runs. The slot keeps a busy server from recycling
the WAL that the base backup needs, and it goes away however the command ends. The `\copy` copies nothing: it runs
`pg_basebackup`, and fails if that does. Leave room in `pg_wal` for all the WAL that is written meanwhile.

PostgreSQL takes an exit of 1 from `restore_command` to mean that the WAL ends there, and goes live. The last words of that command give 1 only
for exit 4 of `wal-fetch`. Any other failure stops the server, and you can start it again to go on.
PostgreSQL takes any exit of `archive_command` but 0 for a failure, and that includes 9.

`--end-at-branch` also replays the `.partial` segment that a standby archived. PostgreSQL reads ahead, which is why a moment just before a failover may need it.
Without a `.history` file, PostgreSQL would overlook a later timeline, or use its number again. A name has two contents if two servers archived it, one of them without `--once`.

To recover meanwhile, add `--parked` after `wal-fetch` in `restore_command`. Without it the recovery stops with an error at the first parked segment, and does not go live.
If the site that has those segments stops answering midway, the recovery stops with an error too. But if it is silent from before its first parked segment, and the other site has no later one, nothing shows that they exist, and the recovery goes live without them.
