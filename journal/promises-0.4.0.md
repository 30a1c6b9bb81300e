# What 0.4.0 promised, and what holds

These are the 133 promises of the brief (`B`) and the manual (`M`) as they stood at 45713c4. None may be weakened, and IDs never change.
No limit that the manual admits excuses a `B` promise. Pages are under `docs/`, but for the README, the changelog and the command contract (`cli.md`).
"Acknowledged" means exit 0, or 7 for a backup.

The verdicts are those of [the recorded check](recorded-check.md), which names the commits. **Held** means that it was tested and no violation was seen; a note says if only a part was.
**Broken** means that the check saw a violation, or that an open bug is one, and the note says which. On 0.5.0, 110 held, 22 are broken and 1 not checked; on 0.4.0 that was 69, 31 and 33.

## The brief

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| B1 | "A backup is saved only once commit is acknowledged, and commit is acknowledged only after the backup's data is durable at both sites." | Promise 1 | At the acknowledgement, cut the power of (or destroy) either site; the other restores it. No backup exits 0 while a site is down or cut off. | broken | held |
| B2 | "After that, every byte restores identically from any surviving site until its retention ends or it is erased." | Promise 1 | Restore every acknowledged backup from each site with the other dead, at any time and after any fault that a site survives; compare hashes. | broken | held |
| B3 | "Crashed or uncommitted backups leave no visible trace." | Promise 1 | Kill clients, dumps and nodes midway. Such a backup is in no `list`, `find`, `latest`, report or restore, in any state. | held | **broken**. Only what is open of L11 and L12, which the check did not meet. `list`, `find` and `latest` were judged |
| B4 | "No request can delete a locked backup or shorten its lock before the lock expires, even after allowing for the worst-case clock skew between nodes." | Promise 2 | Try erase, redact, case redact, policies, `--keep`, `gc` and shorter locks under every role and with wrong clocks; time the lock on a monotonic clock. | held | held |
| B5 | "Such requests are refused, never queued." | Promise 2 | They exit 3, and the backup is still there after the lock ends, also if a copy of the request was held up on its way, or a site went back to old disks. | broken | held |
| B6 | "Once an erasure is acknowledged, no restore ever returns that backup's data." | Promise 3 | No restore, `cat`, `--tar`, `recover` or `ls`, running, paused, resumed or new, at either site, on any disks, delivers a byte after `erase` exits 0. | broken | **broken**. Only X1 and X2, which the check did not meet |
| B7 | "Erasing a locked backup is refused until its lock expires." | Promise 3 | `erase` exits 3 during the lock, and succeeds after it. | held | held |
| B8 | "Reclaiming the disk space may happen later." (It does happen.) | Promise 3 | After an erasure and cleanup, `chunk_bytes` and the bytes on disk fall. | held | held |
| B9 | "Cleanup never removes a chunk that a committed or in-flight backup references." | Promise 4 | Run cleanup without pause beside backups that reuse dying chunks; every acknowledged backup restores from each site, and `check --read-data` passes. | held | held |
| B10 | "A backup racing cleanup either commits completely or fails cleanly." | Promise 4 | In that race each backup exits 0 and restores whole, or fails and is never listed. | held | held |
| B11 | "A backup listed as committed at one site appears in the other site's listing within 15 minutes." | Promise 5 | List both sites all the time, also while the link is cut; each committed ID of one is in the other's listing within 15 minutes. | broken | held. L32 omits a backup only while its erasure is under way |
| B12 | "If the sites are cut off from each other, commits at the cut-off site may be refused." (Nothing else may be given up.) | Promise 5 | With the link cut, a backup is refused or is saved at both sites; restores and listings go on. | held | held |
| B13 | The store "keeps every chunk of data once across a whole organization". | Opening | Save the same data from many sources, at once and through faults; `chunk_bytes` is that of one copy and `duplicate_chunks` is 0. | broken | **broken**. S16: seen in most runs with faults at both sites, and by an aimed step |
| B14 | "Cleaning up shared chunks never destroys data someone still needs." | Opening | Erase and expire some of the backups that share chunks, clean up, and restore the rest. | held | held |
| B15 | "Critical servers must be restorable within an hour", also "when 200 servers restore at once after a site outage". | Setting; third failure | Kill a site, restore 200 sources at once, and time it; `index_lookups` does not grow. | held | held. At a small scale: 200 restores of 300 KB |
| B16 | "Compliance backups are locked for seven years, and nobody may shorten a lock." | Setting | `--lock 7y` is accepted and dated seven calendar years ahead; no role, flag or fault moves the date back. | held | held |
| B17 | "Erasure requests ... must take effect within 30 days." | Setting | An erasure, redaction or case on unlocked backups completes, and the data is then unreadable. | broken | held |
| B18 | "A chunk is reclaimed only when no live, locked or in-flight backup reaches it". | Design | As B9, with locked backups and slow or paused uploads. | held | held |
| B19 | "Erasure works by destroying per-backup keys." | Design | After `erase`, the key's shards are gone from the disks, and an erased backup's neighbours still restore. | held | held. The files of keys were searched |
| B20 | Clients that "get dedup hits on chunks the sweep has already condemned" lose nothing. | First failure | Erase the only user of some data, start cleanup, and save that data again at each moment of the cycle. | held | held |
| B21 | "A node whose clock runs ten minutes fast" does not expire locks early. | Second failure | Skew a node, a leader, a site or all by 10 minutes; a shorter lock still refuses erasure and expiry. | held | held |
| B22 | "Write the system itself in Go." | Last line | Read the source. | held | held |

## The manual

### Answers

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| M1 | Exit 0 means that it is done, at both sites. | promises | Each site's next listing shows the change, and it survives the loss of either site. | broken | held |
| M2 | Exit 1, 2 or 8 means that no backup was made or changed. | promises, cli.md | No later listing shows an effect of such a request. | held | held |
| M3 | Exit 3 means that a lock or a hold forbids it, and the request will never take effect. | promises, locks | A lock or hold was in force; no effect appears later. | broken | held |
| M4 | Exit 4 means that the backup, path or hold does not exist; from `erase`, that any earlier erasure of it is complete. | promises, locks | It is never given for a live backup; after it nothing lists or restores that backup. | broken | held |
| M5 | Exit 5 means that nothing changed, and nothing will. | promises, locks, cli.md | No effect of that backup, lock, hold, release, erasure or redaction ever appears. | held | held |
| M6 | After exit 6, `list` shows whether it took effect once the sites are in touch again, and the message names the backup. | promises, locks, cli.md | After healing, both sites agree, nothing stays `unconfirmed`, and the outcome no longer changes. | broken | **broken**. Only L31, which the check did not meet |
| M7 | Exit 7 means that the backup is saved, but without some files, folders or mounts, which are named. | promises, backup | Make a file unreadable; the backup is listed as incomplete and restores the rest. | not checked | held |
| M8 | `--json` prints one JSON value on standard output and nothing else there, with the fields that cli.md names. | cli.md | Parse every output. | held | held. For the commands that the check parses |
| M9 | `--site` talks to that site and reads only from it; without it the client fails over; a change can be asked for at either site. | cli.md | Use each site for each change; kill either site and restore without the flag. | held | held |
| M10 | Losing or damaging the cache costs only time, and many clients may share it. | cli.md, client | Delete, corrupt and share it under load; results are the same. | broken | held |
| M11 | Durations read as documented: years and months are the calendar's, and a bare `m` is refused for retention, locks and policies. | cli.md, backup | Compare printed dates; `--keep 6m` exits 2. | held | held |
| M12 | `logical_bytes` is the sum of the regular files' sizes, and `new_bytes` the plain size of the chunks that had to be sent. | cli.md | Compare with the source; a repeat has next to no new bytes. | held | held |

### Saving and listing

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| M13 | A backup is reported as saved only when both sites hold it on disk, and from then on either site alone restores every byte until it expires or is erased. | promises 1, README | As B1 and B2. | broken | held |
| M14 | A site stands alone with any two disks of each cell lost. | promises 1, storage | Kill the other site and two nodes of each cell; restore everything. | held | held |
| M15 | A backup that fails is never listed as `committed`, and not at all once its client is told so. | promises 1 | Match listings against failed requests. | held | held |
| M16 | What one site lists as `committed`, the other lists too, with no gap but for a redaction under way. | promises 5 | A listing at one site that starts after the other showed the ID has it, unless it may have ended. | broken | held. L32 omits a backup only while its erasure is under way |
| M17 | No change is accepted while the sites are cut apart. | promises 5, README | No backup, lock, hold, release, erasure or redaction that starts and ends within a cut exits 0. | held | held |
| M18 | `list` gives backups oldest first, without erased, expired and unfinished ones. | cli.md | Check order and membership of every listing. | held | **broken**. Only L54, in the order after a fast clock with several cells, and what is open of D74 |
| M19 | An `unconfirmed` backup can be restored. | promises, locks | Restore it at the site that lists it. | not checked | **broken**. L42, which is the cost of L32's fix |
| M20 | A failed dump commits nothing. | promises, backup | A command that exits non-zero or is killed gives exit 1 and no listing. | held | **broken**. Only what is open of C58 and C67 |
| M21 | A source that has turned empty is refused, unless `--allow-empty` is given. | promises, backup | Empty a folder or stream, also after `cell add`; exit 1. | held | held |
| M22 | A missing mount, a torn or unreadable file, and files missed because they or their folder moved, give exit 7 and are named. | promises, backup | Unmount, rewrite and rename during and between backups. | not checked | **broken**. Only what is open of C55 and C80 |
| M23 | A backup never inherits data that is known to be lost. | promises, storage | Destroy a chunk at both sites, `check`, back up again, and restore. | not checked | held |
| M24 | A backup skips the cluster's own configs, secrets, tokens, key shards and data folders, under any name. | promises, backup | Plant them in a source; `ls` lacks them. | not checked | held |
| M25 | A file is taken as unchanged only if it is; writes through a memory map are saved. | backup | Change content under the same size and time; restore and compare. | not checked | **broken**. Only what is open of C54 |
| M26 | Each member of a group of small backups has its own key, and one member's trouble never fails another. | architecture | Commit a crowd with over-quota and killed members; the rest exit 0, and erasing one leaves the others. | held | held |
| M27 | An interrupted backup leaves nothing listed, and run again within 7 days sends only what had not arrived (and at most its last minute's work), unless a `gc`, an erasure or a commit came between. | backup, cleanup | Kill and repeat; compare `new_bytes`, and restore. | held | held. Not the bytes that the repeat sends |
| M28 | A backup carries on through other nodes when one fails, and does not fail because nodes are slow or still starting while all but two of its cell run at each site. | backup, CHANGELOG | Kill, pause and restart up to two nodes of a cell under backups; none fails. | held | **broken**. Only what is open of L36, for a client that is frozen or cut off, and of P23, on very slow disks |
| M29 | A backup whose parent is erased meanwhile goes on, and is saved whole. | locks, CHANGELOG | Erase the last backup and clean up during the next. | held | held |
| M30 | A backup finishes with its true exit code if its output is closed or its terminal is lost. | backup | Close its outputs. | not checked | held |
| M31 | Exclusions match as documented, and a mount that is left out is never touched. | backup | Compare `--dry-run` and `ls` with the patterns; hang an excluded mount. | not checked | held |
| M32 | The backup command stays under 300 MB of memory for a million files or a stream of any length. | backup | Measure its peak. | not checked | held |
| M33 | A backup under half the size of its source's last unshrunk one is marked `shrunk`. | backup, retention | Shrink a source; read the mark. | not checked | held |
| M34 | A source stays in its cell when a cell is added, and keeps its last backup, quota and policy. | scale, CHANGELOG | `cell add` under load; parents and guards still work. | held | held |

### Locks, holds and retention

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| M35 | Nobody can erase a locked backup, let it expire or shorten its lock, and such a request is refused for good. | promises 2, locks | As B4 and B5. | broken | held |
| M36 | A lock may end late, never early, whatever the clocks say, and its date never goes back. | promises, locks | Time each lock on a monotonic clock; `locked_until` never falls in any listing. | held | held |
| M37 | A lock normally ends `max-skew` after its date, and a jump of years in the clocks adds none to it. | locks | Erase just after; lock under a ten-year skew and read the date. | held | held |
| M38 | A legal hold blocks erasure, redaction and expiry until it is released. | promises 2, locks | Erase under a hold: exit 3; every listing shows the hold until its release. | held | held |
| M39 | A hold on a source covers all its backups, future ones included. | promises, locks | Hold, back up with a short `--keep`, erase, redact and clean up; all stay until the release. | broken | held |
| M40 | A lock over `max-lock` exits 2, and a `--lock` over `max-source-lock` needs the compliance role. | locks | Ask for each. | held | held |
| M41 | A backup never expires before its `--keep`, whatever the clocks say, and with no `--keep` and no policy it stays. | promises, retention | Time each backup's life under skew. | held | held |
| M42 | A backup whose `--keep` has passed expires by itself unless it is locked or held, and `gc --wait` expires what is due. | locks, cleanup | It is gone from both listings afterwards. | held | held |
| M43 | A policy spares each source's newest backup and its newest complete one, later backups never push a period's first out, and a shrunk one never displaces a whole one. | promises, retention | Flood a source under a policy; see what stays. | held | held |
| M44 | Wrong clocks cannot hurry a policy. | retention | Skew all clocks; nothing goes before its age. | held | held |
| M45 | A policy locks each period's backup within about 30 seconds, and removing a policy ends no lock. | retention | Read `locked_until`. | held | held. `erase` obeys the lock at once; listings show it later (T3) |
| M46 | A policy's change takes effect only after `policy-delay`, by date and by countdown, and `policy undo` withdraws it. | retention | Set, skew, and watch. | not checked | held |

### Erasure, redaction and cases

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| M47 | Once an erasure is acknowledged, no restore gives that backup's data, not even one that was running, paused or cut off. | promises 3, restore | Pause a restore, erase, resume: exit 4. | broken | **broken**. Only X1 and X2, which the check did not meet |
| M48 | At an erasure's acknowledgement each site has destroyed all the key's shards but at most two on nodes that are down, which destroy theirs before they serve. | locks, promises | Search the key files; with three nodes of the cell down `erase` exits 6. | not checked | held |
| M49 | Both sites sign an erasure's receipt, it can be fetched again and checked offline, and it holds no path, label or source name. | promises, locks | `receipt` at each site, then `verify-receipt`. | held | held |
| M50 | A redaction swaps a backup for a copy without some paths, or does nothing; no listing has both, or neither. | promises, erasure-requests | Every listing has exactly one of the family; the copy restores all else. | broken | held |
| M51 | A redaction erases the original, and locks and holds forbid it as they do any erasure. | promises, erasure-requests | Exit 3 while guarded; the original is unreadable afterwards. | held | held |
| M52 | A redacted copy has the same source, date, marks, place in listings and retention, lacks the paths' hard links, and does not outlive an erasure of the original. | erasure-requests, CHANGELOG | Compare rows; race `erase` with `redact`. | held | held. Not hard links |
| M53 | The servers close a case only if no backup holds its paths, including the backups that were running when it was asked. | promises, erasure-requests | Close against slow and paused backups; restore them all afterwards. | held | **broken**. Only what is open of L5, which the check did not meet |
| M54 | `case open` refuses a `--sources` or a path that would miss, and `case show` finds every backup that holds the paths. | erasure-requests | Compare with the known contents. | not checked | **broken**. Only what is open of L5, which the check did not meet |
| M55 | A `restore`, `recover` or `cat` that returns an open case's files names the case. | erasure-requests | Read standard error and `open_cases`. | not checked | held |

### Restores

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| M56 | Wrong bytes are never served, and a file that cannot be restored is absent and named. | promises, restore, storage | Rot shards; hash every file of every restore, whatever its exit. | held | held |
| M57 | Bytes, holes, modes, owners, times, attributes, ACLs, links, devices and exact names come back. | restore, backup | Compare metadata of source and copy. | not checked | **broken**. Only what is open of C73, C81 and C99, and C123 |
| M58 | A restore that meets an erasure exits 4 and leaves nothing in its folder, but for what `--overwrite` has put in place already. | promises, restore | Look in the folder. | held | held |
| M59 | Data under repair, or at a site that is slow or stopped, is unavailable (exit 5), never called lost or damaged. | promises, restore, CHANGELOG | No restore or `check` exits 1, and `status` never says `data-lost`, while one site has the data. | broken | held |
| M60 | Exit 0 from a restore means that the copy is whole and synced. | promises, restore | Compare; trace the syncs. | held | held |
| M61 | `--overwrite` removes nothing until its replacement is in place, keeps other files, and changes nothing outside the folder. | promises, restore | Kill it midway: each file is old or new. | held | **broken**. Only C41, which the check did not meet |
| M62 | `--delete` removes what did not exist at the backup, spares what the backup left out, and deletes nothing if a path could not be restored; `--dry-run` changes nothing. | promises, restore | Roll a changed folder back and compare. | broken | **broken**. Only C117, and what is open of C122 |
| M63 | An interrupted restore is resumed by the same command. | restore | Kill it and repeat; the copy is whole. | held | **broken**. Only C42, which the check did not meet |
| M64 | A `--tar` that fails midway never reads as a whole archive. | restore | Feed it to `tar`. | not checked | held |
| M65 | `latest` and `--at` choose the newest backup up to that time, a prefix only a unique backup, and `--by-name` exits 4 only if no such stream exists. | restore, postgresql | Compare with acknowledged backups, during faults too. | broken | held |
| M66 | `ls`, `cat`, `find` and `diff` tell exactly what the backups hold. | restore | Compare with the known contents. | held | held |
| M67 | Restores and listings need only one site, and go on while the other is away. | README, promises | Kill, pause or cut off a site; they exit 0. | held | held |
| M68 | A restore never asks the index, and `--critical` goes ahead of others. | architecture, restore | `index_lookups`; timing. | held | held. The index; not the timing of `--critical` |
| M69 | `recover` restores each planned source's newest backup, critical ones first, exits 0 only if all came back, and resumes when run again. | recover | Run it with a site down, interrupt it, and compare. | broken | held |
| M70 | `recover --rehearse` writes nothing, and exits 0 only if every source is whole and the deadline would be met. | recover | Rehearse over damage and a short deadline. | not checked | held |

### Cleanup and space

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| M71 | Cleanup never removes data that a saved or running backup uses, and a backup that races with it is saved whole or fails. | promises 4, cleanup | As B9 and B10, with routine cleanup too. | held | held |
| M72 | Each chunk is kept once per site, and later backups give up the second copies that a fault leaves. | promises, cleanup | `duplicate_chunks` returns to 0 once the sources have backed up again and the older backups are gone. | not checked | held |
| M73 | Erased data that no other backup shares leaves the disks within the compaction deadline, as long as cleanup runs. | promises, storage | Set a short deadline; search the disks. | not checked | held |
| M74 | `gc --wait` returns 0 only when every chunk that was unreachable at the call is off the disks of both sites, and calls may overlap. | cleanup, cli.md | Compare `chunk_bytes` and the shard files with what is live. | held | held |
| M75 | Merging and compaction change no backup, and a site stores about 1.5 times its `chunk_bytes`. | storage | Thin and merge packs under restores and faults; measure. | broken | held |
| M76 | A crashed client holds cleanup up for the upload timeout at most. | cleanup | Kill one, and time `gc --wait`. | not checked | held |
| M77 | On a full cluster backups exit 5 and `status` is not healthy, while listing, restore, erasure, redaction, repair and cleanup go on. | storage, runbook | `dev up --capacity`. | not checked | held |
| M78 | A backup that would pass its quota exits 5 and commits nothing (but for uploads that run at the same time), and lowering a quota removes no backup. | quotas | Sum a source's live data. | broken | **broken**. Only T41, for a source that 0.3.0 split |

### Failures and repair

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| M79 | The death of a node or a leader gives clients no error. | promises, locks | Kill or pause any one node under every kind of request; none exits 1, 5 or 6 for it. | held | held |
| M80 | Such a death is meant to stall backups for 2 seconds at most. | promises | Time small backups on a machine with spare processors. | broken | held |
| M81 | A cell of eight reads, and writes at full redundancy, with any two nodes down. | storage, install | Kill two; every request works. | held | held |
| M82 | A slow node is demoted, and comes back by itself. | promises, cells | Slow a disk or link; read `nodes_slow`. | not checked | held |
| M83 | The cluster repairs itself after lost, emptied and rotted disks, power failures and cuts. | promises, storage, runbook | `status --wait-healthy` returns 0 with no other command. | broken | held |
| M84 | A node, cell or site on old or empty disks catches up by itself, even from a twin that was replaced since. | promises, runbook | Roll back or empty it; afterwards it alone restores everything, with every lock and hold. | broken | held |
| M85 | A cell that has forgotten an erasure serves nothing until it has caught up, or `site accept-old` is run, as long as its high-water marks stand. | promises, runbook | Erase, roll back, keep the twin away; nothing is listed or restored. | held | held |
| M86 | A cell that is alone on old disks exits 5, not 4, for an ID that it has no record of. | runbook | Ask it for a newer backup. | held | held |
| M87 | A node, cell or site can be replaced, and nodes and cells added or removed, under load with no loss; replacing one that works, or whose twin is an unfinished copy, is refused. | runbook | Do each under load. | held | held |
| M88 | A replaced or removed node or site is refused from then on. | runbook, credentials | Start the old one. | not checked | held |
| M89 | `secrets.json`, the plan and one site's disks are enough to list and restore. | install | Rebuild the configs and restore. | not checked | held |
| M90 | `status` says `healthy` only if every node is up and caught up, each cell reaches its twin, none is full and all data is at full redundancy; it answers while a site is down. | status, cli.md | Right after `--wait-healthy`, kill the other site and two nodes a cell, and restore everything. | broken | held |
| M91 | `check` exits 1 if and only if a backup is damaged, and names the backups and files. | cli.md, runbook | Run it through faults, and after damage at both sites. | broken | held |
| M92 | No node crashes and no command hangs, whatever the fault; a client that cannot go on gives up in the documented time. | client, testing | Search the logs for panics; time every command. | held | held |
| M93 | Data of 0.3.0 opens as it is under 0.4.0, nodes of the two refuse each other, and a 0.3.0 client still works. | CHANGELOG | Upgrade a loaded cluster. | not checked | held |

### Access and audit

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| M94 | A machine's credential reaches only its own backups, and cannot erase them. | promises, credentials | Ask for another's, by every command. | held | **broken**. Only X3, which the check did not try |
| M95 | Each role can do only its own job; anything else exits 8. | promises, credentials | Try each command under each role. | held | held |
| M96 | A revocation is in force on every running node when the command returns, for open and resumed connections, and for credentials made with `--secrets`. | promises, credentials | Use the credential afterwards, at each site, and after old disks. | broken | held |
| M97 | A token enrols once, and only within its life. | credentials | Spend it twice. | held | **broken**. Only A38, when both sites go back whole |
| M98 | A recovery credential can be had from the surviving site alone; it lists and restores one source and nothing else, for its stated life or until `revoke --recovery`. | credentials | Kill a site, invite, enrol, restore, overreach, revoke. | broken | **broken**. Only what is open of A25 and A4 |
| M99 | Certificates of clients and nodes renew by themselves, and no wrong clock stops a backup or restore. | promises, credentials | Skew by ten years. | held | held. Wrong clocks, and the renewal of clients at a staged date |
| M100 | Every connection is mutual TLS 1.3 under the cluster's authorities; a session resumes for 7 days at most, at one site. | credentials | Connect without a credential, and with another cluster's. | not checked | held. Not the life of a session |
| M101 | Each lock, hold, release, erasure, redaction, expiry and restore, each refusal, and each change of a policy or credential is in a hash-chained trail at both sites, under the credential that asked. | promises, locks | Match `audit list` against the record (a destroyed site may take its last uncopied restores, refusals and expiries). | held | held. X4 is within the exception |
| M102 | `audit verify` exits 1 on an edit or a gap, and only then; `--since` finds a rewrite at both sites. | locks | Run it through faults, and after tampering. | held | held; a forged entry was tried only in the project's own tests |
| M103 | Logs, metrics, the cache, receipts and case exports hold no keys, plain data or names of files. | monitoring, client, erasure-requests | Search them for planted names. | not checked | held |
| M104 | The report, dashboard and alerts show missed, incomplete, damaged and shrunk sources and erasure deadlines, and no old figure as good news. | monitoring | Stage each, and stop the cluster. | not checked | **broken**. Only T43. Testers judged the report, the dashboard and its metrics; not the alert rules |
| M105 | The dashboard changes nothing, needs its password, and needs TLS off loopback. | monitoring | Request pages without a login. | not checked | held |

### Tools

| ID | Promise | Where | Check from outside | 0.4.0 | 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| M106 | `dev` commands may repeat and overlap, each is in force when it returns, and only development nodes obey them. | dev, cli.md | Use them as the rig of the other checks. | held | held |
| M107 | `bench history` exits 1 on a violation, and mild faults give its clients no error. | testing | Run it on new seeds; count its needless errors. | held | held. One new seed; it was not made to fail |
| M108 | `demo`, the README's commands and `go test ./...` work with only Go. | README | Run them. | not checked | held. `demo` only; the tests are left to CI |
| M109 | The Go package does all that the command line does to backups, is safe for concurrent use, and its errors' kinds match the exit codes. | client | Use it under the race detector. | not checked | held. Backup, read, hold and erase from 16 goroutines under the race detector |
| M110 | A base backup and its WAL recover PostgreSQL to any moment, and no failure of the store cuts a recovery short unnoticed. | postgresql | Follow the page, with faults. | not checked | held |
| M111 | The published figures can be reproduced by the commands given beside them. | README, figures | Run the benchmarks. | not checked | not checked. The figures need an idle machine of 32 cores. `bench night --scale 0.05` ran and passed its own checks |
