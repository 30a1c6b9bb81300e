# The promises of 0.7.0, as testers judged them

Three testers (models) who wrote none of the product judged 62575f66. Others judged 669fe39e and a build shortly after a42cd3fe. "Held" means only that their runs showed no violation, in the part that is named.
A broken promise names its bug, whose page says whether it has been fixed since.

Of the 206 promises, no tester judged these 3: B23, K77, U90.

## After all but the nodes' last fix

The rig and judge of the next section ran again on ff20b1d2, with seed 9450: 665 faults and 26,307 requests, on two clusters of 16 nodes and two of 32 with two catalog cells.
Only the fix of F336 changed the nodes afterwards. The runs showed no loss and no wrong answer. The one violation was a client that [something killed](leads/tests.md). Up to 2.6% of the chunks were stored twice, which this judge does not count.

## Under faults, on 62575f66

One tester's own rig and judge made 21 runs on 16, 24 and 32 nodes, with 2,169 faults and 112,111 requests. The disks were in memory, so no power cut was tried.
No record showed a lost committed backup, wrong bytes or a broken lock. Six runs were cut short: two by F326, three by mistakes of the rig, and one by a node that ended with no line in its log.
A probe is a fixed list of steps without load.

| Promises | Verdict | Evidence |
| --- | --- | --- |
| B6, B19, K25 | Broken | F326 and F362, by script. Both need images of whole machines and a cut. Held in the records: 2,570 restores begun after an erasure, 3.4 million rows |
| K66 | Broken | F326: never healthy again, in 2 runs and by script. Otherwise held in about 690 healings |
| K69, K54 | Broken | F362: by script, and 1 of 2,392 uses of a revoked credential. Otherwise no old answer in 20 rollbacks of whole machines |
| K45, K46, `latest` | Broken | F361, by script. Held in the records: 3,159 reads of `latest`; nothing left parked at the end of 15 runs |
| K4, K60 (for approvals) | Broken | F382, by script. K4 held for backups |
| B13, K40 | Broken | 1 to 397 duplicates after the last gc of every finished run, at most 4% of chunks: the known S16, or parking. The judge prints them and does not count them |
| B15 | Held, in small | the project's `bench storm`, once: 200 servers, 22 MiB, 1.2 s, 0 index lookups, in memory. Not disks (P90) |
| B22 | Held | no C, cgo or assembly under cmd, client and internal |
| B24 | Held | probe: one byte put before 4 MB sent 106 and 250 KB. Chunking only |
| K11 | Held | 93 restores at one site, with the other killed right after the first acknowledgement that followed a storm |
| K12 | Held | probe: 100.1 MB took 125.3 MB; restored with west and two nodes dead. Not racks |
| K15 | Held | probe: a 5 s lock ended in 5 to 6 s; clocks 10 years fast added nothing |
| K19 | Held | 124 expiries that fell due in or after cuts of over 7 s, with 5 s of slack |
| K26 | Held | 116 erasures with three nodes of each cell dead; probe exits 6 |
| K27 | Held | 1,068 receipts verified or fetched again |
| K41 | Held | probe: full at 24 MiB a node; list, restore, redact, erase, gc worked. Not repair |
| K47 | Held | 178 removals of parked backups that had asked for a lock; probe |
| K48 | Held | probe |
| K44 | Held | 168,927 rows |
| K53 | Held, in part | probe: 4 forbidden calls. The project's check: 383 exited 8 |
| K57 | Held | probe at +10 and -10 years; 122 skews under load. Not renewal |
| K62 | Held | probe: audited and warned of. Not the day's length |
| K64 | Held | verifies after 15 runs; probe: `--since` with other hashes exits 1. No trail was edited |
| K67 | Held | probe; 223 restarts on old disks and 97 on empty ones gave no old answer |
| K68 | Held | probe: wrong disks, then the right ones. Not `--afresh` |
| K72 | Held | 5 under load, and probe. Only "refused while it works" |
| K74 | Held, in part | probe: one site's disks without state folders. Not `init` from the plan |
| K75 | Held, in part | probe: no start without a state folder. Not mounts |
| K79 | Held | probe: rot at both sites is `data-lost` and named; three silent nodes at each site are not. In 2,644 statuses, only parked backups that had lost their disks were called lost |
| K80 | Held | probe |
| K85 | Held, in part | probe: damaged sources only |
| K87, K90 | Held, from 0.6.0 | two upgrades under load (16 and 32 nodes): 26 host restarts, one host taken back in each, storms in between, then old disks from before `finish` to choose from. 0.6.0 then refuses to start |
| K88 | Held, in part | probe: a client of 0.6.0 saves and reads. No 0.5.0 here |
| K89 | Held | exit 1 (old node), 5 (node down) and 0, twice each, with the nodes named |
| B19 | Broken | F326. Shards on disk were looked at only by the project's check |
| B1, K1, K6, U1 | Held | 7,605 restores at one site, nearly all less two nodes a cell. No power cuts: the disks were tmpfs |
| B2, B9, B10, B14, B18, B20, K37, K78 | Held | 22,608 restores compared, with cleanup every 2 s; 52 faults that rotted, cut or removed shards, keys, logs, state and indexes |
| B3, K2, K7, U2 | Held | 501 failed backups, and no unknown row, in some 15,000 listings |
| B4, B7, B21, K13, K14 | Held | 4,574 checks of removals under a lock; 1.9 million dates |
| B5, K3 | Held | refused removals, locks and holds never showed; 4% of officers' calls were frozen midway. No copies were held up in the network |
| B11, K5, K8 | Held | 3.4 million rows; final listings of 15 runs. K5 only at the end of a run |
| B12, K10 | Held | 1,754 changes while apart: none exited 0. That reads go on was judged only by the restores at one site |
| K17, K50 | Held | 810 removals under a hold, 20,232 checks of holds on sources, 1,433 rows with a lone hold |
| K18 | Held | no backup went before its keep |
| K29, K30, B17 | Held | 3,476 backups kept one row; 2,054 checks after a closing |
| K43 | Held | 132; only "never exit 4" |
| K63 | Held | 10,386 changes in the trails; each removal once |
| K73 | Held | 35 reshapings, 14 of them of a lost cell or site |
| K76 | Held | 12,625 requests under a mild fault or none. The 2 s were not judged |
| K82 | Held | never healthy during a fault; the restores at one site followed "healthy" |
| U19, U20 | Held | 1,247 names raced for, 1,326 reads |

## The clients and connectors, on 62575f66

These runs used 16 nodes and real tools.

| Promises | Verdict | Evidence |
| --- | --- | --- |
| K24 | Broken | F322 (attack unmarked, last good backup expired), F323 (false alarm), F324 (`last-normal` is a quick backup). Marks were right in 16 orders of parking at two sites |
| U67 | Broken | F348 (a policy's lock stops every recovery), F349 (a policy expires the failover's base backup). Days were scaled to seconds. Held for 3 moments across parked WAL, under a policy, at the site that had not parked |
| U69 | Held | An erased middle segment stopped PostgreSQL. F348 is a false gap, not a false end. With the parking site dead from the start, the recovery went live without the parked rows, as the page says |
| U68 | Held | Same bytes exit 0 (also at a full quota), other bytes 3, a new name at a full quota 5; by the command, once each |
| U70 | Held | 3 recoveries stopped at the parked segment; 3 passed it with `--parked`, one from a parked base backup |
| K44, K45 | Held | That one outage: `latest` passed over the parked base backup; it and the WAL committed, and recovered from west alone |
| K20, K21 | Held | Quick and full jobs in one day, with `--exclude`, `--exclude-file`, `--exclude-caches`, `--one-file-system`: the first and newest of each stayed, and both firsts were locked |
| U13 | Held | 580 random trees: `ls` equal to the tester's own matcher, for 6 forms of pattern. No absolute patterns or variables |
| U48 | Held | 580 rollbacks on ext4, XFS, btrfs and tmpfs, 524 with exit 0: bytes, modes, times, attributes and hard links compared, with edits under the same size and time |
| U49 | Held | The same runs, with symlinks and hard links to a folder outside |
| U52 | Held | The same runs; excluded paths only |
| U54, U51 | Held | 56 of them exited 1, as the dry run foresaw, and deleted nothing. Only the obstacles that random trees make; no `--path`, no damage |
| U56 | Held | The same runs: no change, the same exit code, and after exit 0 the same deletions. Other actions were not compared |
| U40 | Held | About 2,850 exits 5 from lack of blocks or inodes. 58 (XFS, btrfs) changed DEST: they said to resume, or were resumes that dropped the earlier hidden folder. Missing `--path` not tried |
| U50, U41 | Held | 188 SIGKILLs, 62 after DEST had begun to change: files old or new, and the same command finished. `--delete` only; no power cut |
| U58 | Held | Reads, attributes, links, listings and stat through open descriptors, and NBD, after erase, redact, case redact, expiry, and redact under SIGSTOP; once each. No mmap |
| U57 | Held | Saved bytes by mount and NBD, EROFS, new backups shown, a read during a cut; `latest` followed three redactions |
| U60 | Held | Another user is refused by the mount; nothing else |
| U61 | Held | Listing added no entry, and looking in did; rest not tried |
| U29 | Held | 6 images by qemu-nbd equal to the disk after gc; read whole after the parent was erased or redacted; right with the parent erased during the run. No clones |
| K42 | Held | 56 racing puts and multipart uploads through both sites, half with nodes killed: never over the quota at rest, and no refused key listed. For a moment after a completion, `quota show` counts the parts and the object (60 of 50 MiB) |
| U82 | Held | 403 QuotaExceeded for put, part, copy, copied part, completion and marker. A refused completion can be repeated. Its message names a wrong quota (25 MiB for 10). 501 not tried |
| U76 | Held | Default retention on each version by put, copy and multipart from five tools and boto3; delete and shorten 403; extend and hold work over the quota |
| U78 | Held | An overwrite that the quota refuses leaves the old version; 20 overwrites by multipart freed their room. Holds not tried |
| U83 | Held | AWS CLI, rclone, restic, Barman and pgBackRest each met a full quota, and restored rightly afterwards; all but restic in locked buckets. Plain HTTP but for pgBackRest. No clone |

## The operator's tools, on 62575f66

These used 16 or 32 nodes. Most cases ran once or twice, on small data.

| Promises | Verdict | Evidence |
| --- | --- | --- |
| K72 | Broken | F360 (last copies dropped without `--accept-loss`, 5 of 5) and F383 (a working site replaced in a cut, 3 of 3). Refused rightly without a cut, with a sound site behind a cut, with parked backups, and with rot or lost keys at the survivor |
| B2, B4, B6 | Broken | By way of F360 only: 9 acknowledged backups gone, one locked for 7 years, and an erased one restores. No violation in the other upgrades and replacements |
| K89 | Broken | F384: exit 0 with every node on 0.6.0. Held with some nodes old (exit 1, named) and a site down (exit 5, which names one address and no node) |
| B15 | Held, at small scale | East killed, no cache: 200 restores at once of 500 KB each, all identical, in 7.4 s; `index_lookups` 16,334 before and after. Says nothing of P90 |
| B19 | Held | 36 random 16-byte pieces that one backup added to the `keys/slots` files were in no file of any data or state folder after `erase`; its neighbour restored |
| B22 | Held | cmd, client and internal have 2,234 Go files and no cgo; the rest is .proto, pages and test data |
| B24 | Held, first half | One byte put before 20 MiB, saved from another source: `new_bytes` 23,857 with 4 KiB chunks. The collector was not read |
| K15 | Held, first half | A 4 s lock with `max-skew` 2 s ended after 6.7 s |
| K17, K50 | Held | Holds on backups and sources, and holds that one site took under either release, outlasted upgrade, going back, finish and replacement; `erase` exited 3 |
| K20 | Held | With the newest backup damaged, a policy kept the newest whole one; across the upgrade it kept 3 of each attacked or shrunk source |
| K24 | Held | 20 attacks on a baseline of 0.6.0 marked, 20 calm backups not, before and after finish, by both clients |
| K26 | Held | Two nodes down: exit 0. Three: exit 6, and complete on their return |
| K27, K28 | Held | Receipt verifies, an altered one exits 1, fetched again after exit 6; an existing receipt file erased nothing. Not tried with `--ca` |
| K34 | Held | Exit 3 with a locked backup left, the others redacted; only that mix |
| K36 | Held | An export verified after both sites had been replaced; no tampering tried |
| K41 | Held | Full cell: backup exit 5; restore, lock, erase and gc worked, and a backup then passed |
| K45 | Held | Parked backups committed with their ID and date across upgrade, going back, replacement and images from before the upgrade |
| K48 | Held | One backup of a revoked credential still awaited an officer after upgrade and finish; `admit` not tried |
| K53 | Held | 15 commands under admin, auditor, restore and source |
| K55 | Held, plain case | Second and third use of a token exit 8 |
| K56 | Held, in part | Issued by either site alone after approval, restored its source, ended on revocation |
| K58, K59 | Held, in part | Restore, S3 and recovery credentials, re-enrolment and releasing another's hold exit 8, also after upgrade and `accept-old` |
| K62 | Held | Audit entry, warning and alert; the metric outlasted replacing both sites |
| K64 | Held | `--since` passed across upgrades and replacements, and exited 1 after a fork and after `--afresh` |
| K66 | Held | An emptied node, and a site on images from before the upgrade, caught up |
| K67 | Held | Old disks served nothing until `accept-old`; holds, revocations, keys, jobs, quotas and Object Lock stayed |
| K68 | Held | Swapped and foreign disks refused, unharmed; a cell empty at both sites waited for `--afresh` |
| K69 | Held | `list` exited 5 on a site on images in a cut |
| K70, K71 | Held, in part | A held backup that the other history erased was held back, also between levels 2 and 3; holds of both stood. `reinstate` not tried |
| K73 | Held, without load | Three `node replace` ended although packs were lost at both sites |
| K74 | Held | Every node's config and state folder gone, after an upgrade: list, restore, then `site replace` |
| K79 | Held | Lost chunks, trees and keys gave `data-lost`, and `check` named the backups, also at a replaced site; silent nodes were not called lost; `--lend` mended both sites 3 of 3. Once a `damaged` mark was still there 8 s after health; the next `check` passed |
| K80 | Held | After a known loss, folders, images, parked backups, S3 puts and parts restored whole; S3 copies and completions of lost data got 500 |
| K81, K83 | Held | 7 kinds of cut, 2 to 4 nodes down, 4 kinds of unwritable folder: a backup committed whenever `writable` was set. `failures_tolerated` not judged |
| K84 | Held | Full cells, parked and held-back backups |
| K85 | Held, JSON only | Missed, incomplete, damaged, shrunk, unusual and near, also after replacing both sites. A rolling upgrade forgets a failed job of a machine that is off, since 0.6.0 kept it in memory only |
| K86 | Held, in part | Real Prometheus, `for` cut to 3 s. Fired: NodeDown, NodeUnwell, TooFewNodes, OtherSiteUnreachable, DataDegraded, NoRedundancyLeft, CellFull, DiskNearlyFull, QuotaRefuses, SecretsFileUsed, NoReport. A critical alert fired whenever a backup was refused; none in a rolling upgrade. The dashboard said "Not answering". Other alerts not judged |
| K87, K88 | Held, for 0.6.0 to 0.7.0 | Locks, holds, cases, receipts and open multipart uploads carried over; 0.6.0 refused a folder after finish; old clients and endpoints worked. 0.5.0 not tried |
| K90 | Held | Two runs of 16 host restarts (5 forward, 3 back, 8 forward) and finish under load: 244 backups, 91 S3 writes, and their locks, holds and erasures, with no error |
| U20 | Held, in part | A repeat of `--once` after the data was lost exits 1 |
| U66 | Held, in part | Damage exits 1; a result counts for its site only; a failed one outlasted replacing both sites |
| U76 | Held, in part | Default retention and legal hold were on multipart uploads begun under 0.6.0 and completed in mid-upgrade or after finish; deletes not tried |

## The remaining promises, shortly after a42cd3fe

The machine had no LVM.

| Promises | Verdict | Evidence |
| --- | --- | --- |
| K9 | Held | The link was cut at 15 moments of commits and erasures. Two `unconfirmed` commits and two `unconfirmed` erasures restored identically; the one site that had logged the erasure exited 5. |
| K23 | Held | With a 30 s delay and all clocks 10 days fast, `gc --wait` expired nothing early. An undone policy expired nothing after its delay. Set again under fast clocks, it expired the 3 previewed backups after 35 s. |
| K31 | Held | A copy under the same last name and a renamed folder of unchanged files both showed as `lookalike`, survived `case redact` (exit 7) and blocked `case close`. The included one was then redacted, the ruled-out one kept, and the case closed. |
| K61 | Held | An officer's grant exited 8 for her own request, her administrator's and that one's administrator's. She could grant an independent administrator's, and a second officer could grant the other three. |
| U3 | Held | Exit 0 and identical bytes after a node of each site was killed, with closed output, with full output, and with the terminal closed midway. |
| U4 | Held | A 60 MiB backup at 5 MB/s was stopped after 9 s by SIGINT and by SIGKILL. Each repeat sent 18 MB and restored identically. The 7 days were not waited out. |
| U5 | Held | An emptied folder, one with only `lost+found`, and empty streams under the old and a new name exited 1 with no backup. `--allow-empty` and `--once` exited 0. |
| U6 | Held | Six backups with a missing or blank mount exited 7, with a stream and other paths in between. Excluding it, remounting it and `--allow-empty` each gave 0. |
| U7 | Held | An unreadable file and folder, and 1.8 MB of attributes, were named with exit 7 and the rest was saved. With no readable file: exit 1 and no backup. |
| U8 | Held | 16 backups under rewrites by `write` and `mmap`: the 4 with exit 0 held one version, and all 11 mixtures had exit 7. |
| U9 | Held | Six backups of 1,000 files, each under 15 to 113 moves of files and folders: each of the 5 files that were missed was named with exit 7. |
| U10 | Held | New bytes with the time set back, swapped folders and a swapped volume with equal sizes and times were all read and restored identically. An unchanged tree read 0 bytes, and `--reread` all. |
| U11 | Held in part | Unchanged files on tmpfs and FUSE were read whole in each of three backups. FAT, network shares and `--trust-share-times` were not tried. |
| U12 | Held | Renamed copies of a client config (also inside text), a node config, the secrets, a token, key shards and a data folder were skipped. A named config and one in an archive were saved; a named data folder was not. |
| U14 | Held | With a FUSE server paused, backups ended with exit 0 under three forms of exclusion and `--one-file-system`. Without those, the backup hung. |
| U15 | Broken | Space only. Rewriting the same 40 whole 8 KiB pages (320 KiB) cost 1,576, 1,429, 947 and 843 KiB on the second to fifth edits. Edits of 8 bytes a page cost 357 KiB. After older backups were erased and cleaned up, the rest restored identically at both sites. (F335) |
| U16 | Held | Peak resident size was 265,280 and 264,056 KiB for a million files, and 161,904 KiB for a 700 MiB stream. |
| U18 | Held | A pipe and a socket exited 2, directly and through a command that reads them. `--trust-pipe` and a command that ignores its input exited 0. |
| U23 | Broken | On btrfs, with a counter written to 8 files in order and no fsync, 12 of 15 backups exited 0 with a mixture of moments or values from before the backup began. The kernel's snapshot holds the same bytes. With fsync, 0 of 15. A plain folder exited 1. LVM was not tried. (F333) |
| U24 | Held | On btrfs, with `--snapshot` and `--as`, an exclusion by the live path applied, a case on the live path found both backups due, and a rollback to the live path matched the snapshot. |
| U25 | Broken | Minor. A tmpfs with files under the path is left out with a note and exit 0, unless an earlier backup had its files. A nested subvolume and an ext4 mount gave exit 7, and a read-only snapshot a note. LVM was not tried. (F334) |
| U26 | Held in part | On btrfs no snapshot remained after SIGKILL at 10 moments, 8 of them with a snapshot in place. With the helper killed too, one remained and the next `--snapshot` removed it. LVM was not tried. |
| U27 | Held in part | Writes hidden from a bitmap were saved after 16 and 2 backups. Thirty backups of unchanged btrfs snapshots of 300 files read 300 files' worth. Restarts were not tried. |
| U28 | Held | A file and a device that were written midway, and an NBD server that was killed midway, each gave exit 1 and no backup. |
| U30 | Held | Twice, a sample met a write behind the bitmap: the new backup read everything and matched the disk, just the 16 and 1 bitmap backups since the last full read became `suspect`, a restore warned, and the trail had a `flag` each time. |
| U31 | Held | The printed recipe was killed at 14 moments under steady writes through QEMU's monitor. Each next backup equalled the disk after some write within its own run, and 13 of them read only a part of the disk. |
| U32 | Held | Over random bytes, a device and an export got the image with its zeros and kept what lay beyond. Too small, not blank and mounted targets exited 1, unchanged. |
| U33 | Held | A tree with odd names, a hole, allocated zeros, set-ID bits, owners, nanosecond times of 1960 and 2200, attributes, ACLs, flags, links, devices and a FIFO compared equal, its top included. |
| U34 | Held | The device under ext4, XFS and btrfs was copied right after the exit, for restores of 5 and 200 files. All six copies mounted with equal contents, modes and times. The control, a plain `cp`, lost its files. |
| U35 | Held | Of 40 files with rot at one site: exit 5 with the other site down (15 absent and named), and exit 0 with it up. Rot at both: exit 1, 5 absent and named. No file had wrong bytes. |
| U36 | Held in part | A volume without attributes, and a hard link across mounts, gave exit 1 with all contents restored. An ordinary user got exit 0 and a note on owners. Refused names and tuning flags were not tried. |
| U37 | Held | A 6755 file became 755 where its owner could not be set. A 644 file whose ACL was refused became 600. |
| U38 | Held | An owner and an ACL entry went from 5001 to 6001 by name, and stayed 5001 with `--numeric-owner` and when the backup had `etc/passwd`. |
| U39 | Held | A clashing file made before the restore, and one made during it, each gave exit 1 and kept its bytes. |
| U42 | Held | Four restores of 4,000 files were stopped in their renames by SIGINT, SIGTERM or SIGKILL. All 331 appends to placed files survived the resumes, and the other files were right. |
| U43 | Held | A running restore, and three paused during their renames, exited 4 after the erasure. All 2,000 old files were as before and nothing else remained. A cut-off client was not tried. |
| U44 | Held | After an erasure, `cat` and `--tar` exited 4 and delivered exactly the bytes that were already in the pipe. |
| U45 | Held | An awkward tree unpacked by GNU tar equalled its source in contents, modes, owners, times, links and attributes. After each of 12 kills midway, tar exited 2. |
| U46 | Held | Boundary seconds, offsets, local time in another zone and whole days chose the right one of three backups, or exit 4. A prefix shared with an erased backup exited 2. |
| U47 | Held | `ls`, `find` and `diff` matched a tree of 300 files and its four changes. With a lost file list all three exited 1, and `find` listed the other backup's match in an unclosed array. |
| U53 | Held | After a backup with a tmpfs over a folder, `--delete` and `--overwrite` exited 1, added the missing file and kept the real ones. `--path` rolled that folder back. |
| U55 | Held | Eight destinations covering all five rows, and `latest` over the other folder of a source with two jobs, exited 1 with contents and metadata unchanged. |
| U59 | Held in part | With both sites killed a read gave `EIO`; with one started, the same open file gave the right bytes. Damage was not tried under a mount. |
| U62 | Held | No ordinary source's folder appeared before the critical source was in place. A damaged source, an occupied folder, a source with no backup up to `at` and an unmatched pattern failed, the others came back, and the exit was 1. |
| U63 | Held | The same folder, a symlink, a bind mount and a folder beneath each of those two exited 2 with nothing written. A source with two jobs exited 2 without `saved`, and 0 with it. |
| U64 | Held in part | After a failure and a newer backup, the repeat restored the first choice; `--restart` took the newest. A change of `at` and the three days were not tried. |
| U65 | Held | An edited file of a source that was back survived the same plan, another plan with another spelling, `--only` and a newer backup. `--restart --only` replaced it. |
| U72 | Held | Puts and parts that were cut short, had a wrong MD5, SHA-256, payload hash or trailer, or lacked the trailer, all got 400 and left no version or part. Correct ones got 200. |
| U75 | Held | Twice, a stalled download of 30 MiB through the other site's endpoint delivered, after the 204, exactly the bytes that the sockets already held. |
| U77 | Held | A key lifted its own hold and deleted the version. Under an officer's hold, lifting and deleting got 403 and the hold showed `ON`. |
| U80 | Held | Get, copy, list, put and create outside the pattern got 403. Right after `revoke`, signed and presigned requests got 403 at both sites' endpoints. |
| U81 | Held | `restore`, `ls`, `erase`, `lock` and `hold` exited 8 on a plain backup and on another bucket's object, as did a backup to another source. `list` showed only its own bucket. |
| U84 | Held in part | Two jobs of one machine each ran once in their window, one after the other, and not again after the agent restarted. Summer time and catching up were not tried. |
| U85 | Held in part | A failed job was tried again after exactly 300 s. An agent that was restarted without a network kept its jobs and tried the one that came due. The longer gaps were not waited out. |
| U86 | Held | Commands with slashes, `..`, an argument or `;` exited 2 at `job set` and did not run. A command with exit 3 saved nothing, and one with exit 0 was saved. |
| U87 | Held | Jobs that named the folder, a symlink to it or a file of the credentials were `refused`. A job of their parents saved neither the credentials nor a bind mount of the folder. |
| U88 | Held | With the link cut, `job set` and `job remove` exited 5 and had changed nothing after it mended. A removal was in the audit trail and left the job's backup. |
| U89 | Held in part | `missing-path`, `source-emptied`, `command-failed`, `quota-full`, `refused` and no job were named rightly. The text showed to the restore role, and not to an administrator or auditor. The other causes were not provoked. |
| U91 | Held | An open file gave `Unavailable` with all nodes dead and the right bytes once they were back. After the erasure, `ReadAt`, `Stat` and `ReadDir` gave `NotFound`, also for bytes just read. |
| U92 | Held in part | The cache had none of 3,000 known names or contents. Eight backups and restores were right with it damaged beforehand, or damaged or deleted throughout. It was not searched for keys. |

## On 669fe39e

A tester (a model) who wrote none of the product made nine runs on 16 nodes, and on 32 with several catalog cells, and judged their 39,635 requests with a checker of its own. One run was cut short.
They had 303 faults, of which 46 were pauses to take an image and 35 made a site stand alone. No record showed a lost backup, wrong bytes, a broken lock or erased data that came back.

The IDs are those of the review of 0.6.0: B for the brief's promises, and K and U for the manual's. U promises that are not listed were not judged. "Held" means only that these runs showed no violation.

| Promises | Verdict | Evidence |
| --- | --- | --- |
| B8, K38, K39 | Broken | F266, by script |
| B13, K40 | Broken | 4 to 33 duplicates after the last gc: the known S16, or parking. Giving them up was not judged |
| K17, K70 | Broken | F300, by script. Held in the records: 359 removals under a hold, 5 backups held back and reinstated |
| K45 | Broken | F266, in run 5 (late by minutes at a 1 s cleanup interval). Held for 854 parked backups otherwise |
| K46 | Broken | once, in run 7, of 2,095 listings; not reproduced. |
| K66, K82 | Broken | F266: called healthy, and a large backup does not end |
| K83 | Broken | F280 (run 8, and by script) and F266: writable, yet a backup does not end. 5 probes with nodes down held |
| B1, K1, K6, U1 | Held | 2,577 restores at one site less two nodes a cell, after health. A kill at the very acknowledgement was tried only by the project's own check |
| B2, B9, B10, B14, B18, B20, K37 | Held | 7,517 restores compared, with cleanup every second and dying chunks reused |
| B3, B11, K7, K8, K18, K42, U2 | Held | 2,108 listings |
| B4, B7, B21, K13 | Held | 329 removals under a lock; 10 skews in all |
| B5, K3 | Held | 2,105 listings, 670 reads of a setting, 513 of holds |
| B6, K25 | Held | 81 restores begun after the erasure, 2,108 listings. Running restores only by the project's own check |
| B12, K10 | Held | 1,159 listings and 881 restores at a whole site |
| B16, K14 | Held | 1,398 dates of locks (a few of 7y), 2,108 listings |
| B17, K30 | Held | 269 restores and 48 searches after a closing |
| K2 | Held | 8,358 backups against those listings |
| K4 | Held | 5,958 requests by ID or name. Once, `cat latest` exited 4 as the newest was erased meanwhile |
| K5 | Held | 24 final listings |
| K16 | Held | 65; max-lock only |
| K20 | Held | 2,108 listings; only "the newest stays" |
| K22 | Held | 720 erasures |
| K28 | Held | 66 |
| K29 | Held | 144 restores, 2,108 listings |
| K32 | Held | the same 269; hard links only |
| K33 | Held | 55; absent path only |
| K35 | Held | 112 restores after 5 meetings of histories |
| K43 | Held | 139 restores; only "never exit 4, never wrong bytes" |
| K49, U22 | Held | 684; committed names only |
| K50 | Held | 57 removals, 347 listings of holds |
| K51, K54 | Held | 581 new connections |
| K52 | Held | 158; restore only |
| K59, K60 | Held | 228; releases only |
| K63 | Held | 920 changes in both trails |
| K65 | Held | logs of 8 runs searched for marked file names; nothing else |
| K71 | Held | 28 checks; holds and revocations only |
| K73 | Held | 4 reshapings, and 3 in the project's own check |
| K76 | Held | 6,825 requests had no error under a mild fault or none. The 2 s were not judged: the cores were overloaded |
| K78 | Held | 7,517 restores; missing shards only |
| K81 | Held | 40 |
| K84 | Held | 7; clocks only |
| U17 | Held | 153 |
| U19, U20 | Held | 1,363 |
| U21 | Held | 2,108 listings under a policy |
| U71, U73, U74, U79 | Held | 5,662 reads and conditional puts; current versions only |
| B15, B22, B23, B24, K11, K12, K15, K21, K26, K41, K47, K48, K57, K62, K64, K67, K68, K69, K72, K74, K75, K77, K79, K80, K85, K86, K87, K88, K89, K90 | Not judged |  |
| B19, K9, K19, K23, K24, K27, K31, K34, K36, K44, K53, K55, K56, K58, K61 | Not judged | The project's own check ran once beside it, and reported only duplicates |
