# The manual's warnings

The worst bugs of 0.5.0 were not among its known issues, because the manual warned of them instead. So every warning, limit and
caveat of 0.5.0 was read with one question: **under default settings, does it excuse a wrong result, a loss or a leak?**

The reading covered the README, `docs/`, `docs/formats/`, each command's help and `packaging/`. Limits of size and rate, and warnings
that cost only time, space or a retry, are not listed one by one. The verdicts are model-labelled. [A second reading](#the-pages-of-060) covers what 0.6.0 added.

## Real faults

Each was run on the program of 0.5.0, on a development cluster of 16 nodes, unless its row says otherwise.

| ID | The warning | What happened | Rule | State |
| --- | --- | --- | --- | --- |
| W1 | backup.md: "Give each set of paths a source of its own." | A machine's credential has one source. It saved `a.dump`, `b.dump` and `a.dump` again, under `--daily 35 --lock-monthly 7y`. The only backup of `b.dump` expired with `--keep-all`, and `a.dump` was locked for seven years. The same happened to the only backup of a second folder. | A policy counts each set of paths alone, by a keyed tag in the record. | [Fixed](bugs/W1-one-series-for-a-source.md) |
| W2 | status.md, runbook.md: "`status` warns of a node that cannot keep" a high-water mark. | With a read-only state folder the cluster was "Healthy". East then went back to old data disks while west was down, and served an erased backup with exit 0. With a writable folder it exited 5. | A node that cannot keep its mark does not start. | [Fixed](bugs/W2-no-mark-kept.md) |
| W3 | credentials.md: "Only a token's life is judged by a node's clock." | A token that had been refused as expired enrolled once the clocks were an hour slow. One of two seconds, issued while they were a year fast, enrolled after four. | A token has a date and a countdown, and ends with the first. | Fixed: [N14a](bugs/N14-credentials-end-with-a-life.md) |
| W4 | restore.md: an unknown name keeps its number, and "if that is another name's here, a note says so". | A file of `ana` with the mode 0600 came back as `bob`'s, with exit 0. | Such an entry goes to whoever restores, and the exit is 1. | [Fixed](bugs/N15a-metadata-lost-with-exit-0.md) |
| W5 | restore.md: attributes and times that the destination refuses do not change the exit code. | Root restored a file without its ACL, with a note and exit 0. | Name the entry, and exit 1. | [Fixed](bugs/N15a-metadata-lost-with-exit-0.md) |
| W6 | recover.md: a source that failed for one path is restored again, so "take it out of the plan before you put it to use". | The error says to run the same command again. With `overwrite: true`, that put old bytes over work that had been done since. | A source that is in place but for some paths may be in use, so a repeat replaces and deletes nothing there. | [Fixed](bugs/W6-recover-rolled-back-new-work.md) |
| W7 | recover.md: give `at` its offset, "or each machine reads it in its own time zone". | One plan restored the good backup in Berlin's zone and the damaged one in UTC, both with exit 0. | A plan's time names its offset. | [Fixed](bugs/W7-plan-time-without-offset.md) |
| W8 | retention.md: "a stray `CACHEDIR.TAG`" looks like a shrunk backup. | The packaged timer passes `--exclude-caches`. One tag in a home folder left all of that home out, with exit 0 and no `shrunk` mark, since another home was larger. | The timer saves everything unless told otherwise. | Fixed. An edited `/etc/default/lockvault-backup` keeps its flag. |
| W9 | install.md: `init` warns of hardware that is shared. | A plan with the same host at both sites "can work". It was first taken for a fault, but `init` says "losing it loses both copies", and only a plan that asks for it gets it. Trials on one machine need it. | None | No fault |
| W10 | storage.md: a node that is down during `gc --wait` wipes its part later, and `check --read-data` does not name a silent node. | Both exited 0 and said nothing of the node. Every backup was whole, and the node's pieces are too few to read. | Name the nodes that did not take part. | Fixed: both name the nodes that were down at their start or end. The exit stays 0, since every backup is whole and the wiping has its deadline |
| W11 | backup.md: `chattr` flags are not saved, nor ACLs on macOS and Windows. | An append-only log came back as a plain file, with exit 0 and no note. The other systems were not run. | Save them, or name what is left out. | [Saved and put back](bugs/W11-chattr-flags.md). Only Linux was run. |
| W12 | status.md: the advice "takes the link for whole if any cell crosses it". | Not run. With a cut between some cells only, `works` can promise a restore that exits 5. | Judge each cell by its own link. | Fixed: the link counts as down if any cell and its twin both run and do not reach each other |
| W13 | storage.md: past 64 million chunks in a cell, `check --read-data` tries only the first key that it meets for each. | Not run, since that takes 2 TB. A backup into whose tree a faulty client put a wrong key then passes, and does not restore. | Check in passes of bounded size. | Fixed: packs that do not fit wait for another pass over the trees. Opening each chunk anew for every tree was rejected, since it multiplies the reads of data |

## Warnings that belong to a known bug

| The warning | Bug |
| --- | --- |
| install.md: mount each disk first, so that the folder beneath stays root's. runbook.md: "a start on the wrong ones destroys nothing", unless backups were made. | N1 |
| backup.md: through a pipe Lockvault "commits what it wrote"; hang-ups, `nohup` and writers that it cannot find. | N2 |
| postgresql.md: set `archive_mode = off` on a trial copy. | N3 |
| postgresql.md: "Never thin the WAL"; a base backup that is older than the WAL. | N4, and W1 for a log without `--keep` |
| erasure-requests.md: a bind mount or snapshot is "a copy under another path"; backups that were named through a symlink. | N6 |
| locks.md: a hold needs both sites. | N7 |
| runbook.md: "When two histories meet", for holds. | N8 |
| locks.md: reinstate soon, since the only key "is not repaired". | N9, N10 |
| promises.md: only the machine that erased a backup refuses it; the last second's marks. | N11 |
| restore.md: masks, sandboxes and their modes. promises.md: a missing mount can go unnoticed. recover.md: "No contents are compared." | N12 |
| backup.md: on a share "the server's word is all there is". promises.md: one long write is not marked as torn. | N13 |
| promises.md, credentials.md: spent tokens and revoked recovery credentials on old images. | N14 |
| restore.md: a later write to an open file is lost; a read-only folder stays writable; a link is parted. client.md: a `Read` that outlives its backup. | N15 |
| monitoring.md: a backup counts from its end; new sources; duplicates that do not exist. | N18 |
| quotas.md: 20,000 backups. postgresql.md: the base backup's form. | N19, N20 |
| `postinst` says to upgrade host by host, and the runbook that releases do not work together. | N24 |
| credentials.md: an administrator makes any credential. | N35 |
| Every limit of "a client up to 0.3.0" or "0.4.0": late commits, quotas, P-256, unchecked answers, saved credentials. | Those clients are refused. What they stored keeps its limits. |

Three more were gaps that a fix can close. None has a proof, and 0.6.0 closed only the second.

| The warning | What closes it |
| --- | --- |
| install.md, runbook.md: the master secret cannot be changed. credentials.md: whoever has read a node can pose as one for 7 days. | Rotating the secret, which [was not built](master-secret.md). That must drop the session keys too. |
| credentials.md: revoking needs both sites, and what a site issued alone is unknown to the other. | Revocations that need one site, and exit 9. |
| quotas.md: there is no quota until one is set, and any machine may lock for seven years. So one can fill the cluster for good. Backups then exit 5, and none is lost. | Not planned. A default quota would. |

## Warnings with a proof that no fix exists

Each proof was read again for what it assumes.

| The warning | Proof | What it assumes |
| --- | --- | --- |
| A site on old images of whole machines serves erased data; so do disks of an abandoned history, and a replaced site that nobody has told. | [X1](bugs/X1-whole-machines-go-back.md). It has the same disks as a site that lost power and its twin, which must restore. | That the marks went back too. It does not cover a node that never kept one: that is W2. |
| A frozen restore makes one more write. | [X2](bugs/X2-frozen-restore.md). A process can be paused between any check and the next call. | That an erasure does not wait for ever for a silent reader. |
| A machine can confirm a guess at another's content. | [X3](bugs/X3-guessing-content.md). | That a client is spared sending what any source has stored. A cluster could give that up, so the proof is of a trade, not of a law. |
| A destroyed site takes its last audit entries along. | [X4](bugs/X4-trail-of-cut-off-site.md). A lone site must restore, and has nowhere else to write. | Nothing more. |
| A file that moves during a backup can be missed; a running database's files do not fit together. | [C55](bugs/C55-move-copies-on-one-device.md), [C80](bugs/C80-file-eludes-second-look.md). No walk of a live tree is atomic. | That the file system has no snapshots. Where it has, a snapshot is the fix. |
| `unconfirmed` rows vanish or exit 5; a cancelled lock returns; exit 6. | [L11](bugs/L11-redaction-splits-listings.md), [L12](bugs/L12-uncommitted-backup-listed.md), [L31](bugs/L31-cancelled-lock-returns.md), [L42](bugs/L42-row-in-doubt-does-not-restore.md). The last message between two sites can be lost. | Nothing more. |
| Fast clocks put a listing out of order, and mislead `--at`. | [L54](bugs/L54-row-dated-ahead.md). Two true orders leave the same records. | That cells share no log. |
| A restore that is killed at its very end needs `--overwrite`. | [C42](bugs/C42-kill-after-last-rename.md). | Nothing more. It loses nothing. |
| Erasure does not reach restored files, a stopped restore's hidden folder, stolen disks, images or flash beneath the file system. Nor old key slots on ZFS, which new nodes refuse. | A program cannot overwrite bytes that it cannot address. | Nothing more. Reading a key takes four shards of one secret and the master secret. |
| Root on most of both sites can destroy anything, and rewrite the audit trail unless `--since` is used. | Root can replace the program and all that it has stored. | Nothing more. |
| The survivor cannot tell a lost site from a cut link. | Both give it silence. | Nothing more. |
| A commit does not notice rot in a chunk that it reuses. | A disk can rot just after any check. The scrub bounds the time. | Nothing more. |
| A first backup cannot know that a mount is missing. | An empty folder is all that it sees, and is a lawful source. | That it does not guess from `fstab`. |
| Credentials inside streams and archives are saved. | Compressed or encrypted content cannot be searched. | The limit of 4 KiB into a plain file is a choice of cost. Only that source and the `restore` role can read the backup. |
| A case does not find a row in a dump, a copy under another path, a lone hard link, a label or a later backup. | A case names paths. Nothing in other bytes says whose they are. | A whole copy has the same chunks, so it could be found. That would be a new feature: no answer claims it. |
| A tar archive whose end `ssh` loses can look whole. | The loss comes after Lockvault's last write. | Nothing more. |

## Harmless warnings

| The warning | Why |
| --- | --- |
| `latest` may be incomplete or shrunk, and restores with exit 0. | The backup exited 7, and the copy is true to it. `restore`, `recover` and their JSON say so; that was run. `--delete` spares what it lacks. |
| recover.md: a folder that has all the backup's files counts as back. | Contents are compared. A file with the same name, size and time, and other bytes, failed the source. |
| A rehearsal reads from the other site what this one has lost. | The site repairs what a read finds lost, so it is whole afterwards. This was not run. |
| `cat ... \| tar` and `cat ... \| pg_restore` hide Lockvault's exit code. | `pg_restore` fails on a dump that is cut off. A base backup has `pg_control` last, so a part of one does not start. Neither was run. |
| postgresql.md: give the moment its offset; take the recovery's lines out again. | The first is typed on the one machine that uses it. Both are PostgreSQL's own settings. |
| `--keep` ignores the newest backup and the `shrunk` mark; a release lets a backup expire; `--delete` and `--overwrite` remove later work. | Each does what was asked for. |
| `--allow-empty`, `--ignore-inode`, `--accept-loss`, `accept-old`, `--afresh`, `--force-from-survivors`, `accept-copy-on-write`, a shared `keys` folder, `--receipts-only`, metrics without a login. | None is a default. |
| A pattern that matches nothing draws only a warning. | More is saved, not less. |
| A file that is deleted or moved out during a backup counts as deleted, and a new one may wait for the next. | The backup shows a state that the source had. |
| Sockets, `/proc`, access times and creation times are not saved. Without root, owners and `trusted.*` attributes are not. | No program could put the first back, and reading changes access times. The kernel keeps the rest from other users. |
| Lines of standard error or of a node's log are dropped if nobody reads them. | The exit code and the listing keep the verdict. |
| A lock ends late after downtime or wrong clocks; a new cluster dates by wrong clocks; a case's state goes by the date. | The countdown holds, so each errs towards keeping. A case shows as open too soon, never too late. |
| A restore returns the files of an open case. | It names the case. A locked backup must restore. |
| A case's list shows the recorded state when a cell is silent. | It is marked `unchecked`, and closing needs every cell. |
| A machine learns the policies, and the references of the cases that cover it. | They hold no path or content. The paths that it can infer are its own. |
| Chunks of expired or interrupted backups stay on disk; deleted index entries and old log files linger. | No key opens them, or they are sealed under the master secret. Confirming a guess is X3. |
| The audit trail counts a flood's repeats, and records one denial a minute. | Each backup that is restored still has its entry. |
| A name's revocation is dropped when its room is needed. Revoking an unknown name exits 4 and still acts. | All that it covered has expired by then. The second errs towards refusing. |
| A list of names whose first has a space is taken for a title. | It is refused with exit 2; that was run. |
| A machine that enrols under an old name gets that source's backups. | An administrator gave it the name. |
| After two histories meet, only one's nodes and cells stay. | Both sites had been put back to images, which gave up what came later. No promise covers that. |
| The report exits 0; `status` leaves silent nodes out of its figures, and counts a shared disk twice. | The verdicts are in the output, and the silent nodes are named. |
| The timer can miss a night, and gives up after exits 2, 4, 7 and 8. | The report lists the source as missed or incomplete. |
| Losing the cache, the index, a recovery's journal or the table of shards. | Each costs time or space. |
| Only Linux is tested; nothing has run at a hospital's size. | These say what is unknown, and excuse no result. |

## The pages of 0.6.0

The operator's pages were read again with the same question, by a model that had written none of them or of the code. The new ones are those on S3, jobs, approvals,
ransomware, images, snapshots, mounts and parking. The design pages, `docs/formats/` and most commands' help were not read again.

Most of the faults had one cause. Jobs invite a machine to save several things, while `latest`, `recover` and the report still took a source for one thing, under the old advice to "give each set of paths a source of its own".

### Real faults

Each was run on the real programs.

| ID | The warning | What happened | State |
| --- | --- | --- | --- |
| N61 | retention.md: "locking takes both roles". | By the manual, the administrator became the first officer, and approved his own requests. | [Fixed](bugs/N61-manual-made-the-administrator-an-officer.md) |
| N62 | backup.md: "Give each set of paths a source of its own." | `recover` brought back only a machine's dump, without its files, and exited 0. | [Fixed](bugs/N62-recover-brought-back-one-of-several.md) |
| N62a | The same. | `restore latest DEST --delete` took another job's backup, and replaced all of `DEST` by it. | [Fixed](bugs/N62-recover-brought-back-one-of-several.md), and for `recover` too (N62c). |
| N63 | monitoring.md: missed means "no backup from the window". | A dump failed while the machine's files were saved. The report and its metrics showed nothing. | [Fixed](bugs/N63-one-job-hides-another.md) for jobs, while the nodes remember the agent |
| N65 | approvals.md: an administrator can enrol as "any one source". | One `invite --names` gave him every source, with no approval. | [Fixed](bugs/N65-one-name-at-a-time.md), but for a site that is away, and for tokens from before a source's first backup |
| N66 | jobs.md: the timer goes on "until a running agent has a job with `paths`". | A job for `/srv/files` made the agent set the file that stops the timer's backups of `/etc` and `/home`. | [Fixed](bugs/N66-any-job-stopped-the-timer.md) |
| N68 | mount.md: a second server "will write to the real" tablespaces. postgresql.md's warnings of timelines and clones. | It wrote to the real WAL. The recipes for S3 recovered too few rows, and let a clone replace WAL. | [Fixed](bugs/N68-postgresql-recipes.md), but for two Barman clients at the same moment |
| N69 | backup.md: "A path that you name is never excluded." | A job that named `/etc/lockvault` saved the secrets in it. | [Fixed](bugs/N69-job-saved-the-secrets.md) |

### With a proof that no fix exists

| The warning | Proof | What it assumes |
| --- | --- | --- |
| A mount's `latest` moves during a copy. One got 17 files of one backup and 183 of the next. | [N64](bugs/N64-latest-moves-during-a-copy.md) | That the link is offered at all. |
| A write with `dd` past the file system waits up to 30 backups. So does one that a dirty bitmap missed. | [N34a](bugs/N34a-edit-of-an-unmounted-disk.md) | That a backup may skip files after a restart. 0.5.0 did not, so this proves a trade, and not a law. A bitmap is no default. |
| A clone in a disk's very place passes for the disk. | [N37](bugs/N37-bitmap-of-a-clone.md) | Nothing more. |
| An NBD export, or a device that another machine writes, can change unnoticed. | Neither reports writes, and one can come just after any reading. | That a second reading of the whole disk, which would catch most, costs too much. |
| A parked backup, a lone hold or a lone revocation is lost with its site or its disks. A replaced site parks for a client that reaches nothing else. | Only one site could be reached, and exit 9 says so. The replaced site sees what a cut-off one sees. | Nothing more. |
| Two cut-off sites park different bytes under one name, and one serves a credential that the other revoked. | Neither can hear of the other. The clash exits 3 afterwards, and those backups await an officer. | Nothing more. |
| The first officer needs no approval, and nobody can tell who holds a token. | Before the first, there is nobody to ask. A key does not show whose hands it is in. | Nothing more. |
| An erasure does not reach mapped pages, overlays, an NBD client's cache, S3 replies under way or a half-written device. | They are copies outside, as above. | Nothing more. |
| An image, a stream or restic's repository can hide credentials, or a patient's files. | Compressed or encrypted content cannot be searched. | Nothing more. |
| Ransomware can go unnoticed, and `last-normal` then gives an encrypted backup. | Slow encryption leaves the same backups as ordinary edits of encrypted files, so no rule marks all of one and none of the other. | That false alarms must stay rare. The case of [copies beside the originals](ransomware.md#what-is-still-missed) is a choice of that kind. |

### Harmless

| The warning | Why |
| --- | --- |
| `latest` never means a parked backup. | Such a backup is not saved, and its command said so. `restore` and `recover` now mention a newer one (N67). |
| A backup with `--keep` expires even after an alarm. | It was asked for. The first example of a job no longer has one. |
| Nodes forget what agents said. | The source is still missed. Only the cause is lost. |
| An endpoint does not renew its credential, and nothing removes old versions. | The first stops writes with an error. The second costs space. |
| Without versioning, a PUT erases the old object. An S3 key lifts its own hold. | That is S3's meaning of those calls. |
| A snapshot lacks the volumes under it, or fills up. | The backup names them, and exits 7. |
| An absolute link leads out of a mount. | It does so in a restored folder too. |
| With one officer, she can erase every unlocked backup. | There is no second person to ask. |

### With neither a fix nor a proof

- What is left of N63 is a [known issue](../docs/known-issues.md).
- The report knows of a machine's several things only through its agent. By its code, a dump that fails under cron is still hidden by the same source's other backups.
- Two Barman clients can [race](bugs/N68-postgresql-recipes.md), and an administrator can keep a token from before a source's first backup.
- The master secret still [cannot be changed](master-secret.md). Whoever has copied it can make any credential, and so pass every approval. The first use of such a credential now raises an alert.
