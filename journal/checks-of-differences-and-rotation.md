# Checks of the upgrade, refsets as differences and the change of the master secret

A tester (a model) who wrote none of these features tried each soon after it was added. All of it shared four cores, and the nodes' data was in memory.
So few faults were dealt. The runs were on several commits, and none is the check of the release.

## The recorded check

| Seed | Code | Run | Stall limit | Faults | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 91001 | 0.7.0 to 22270eac | An upgrade host by host, with trees of 3,000 files | 20 s | 13 | 10,150 | 0 |
| 91002 | 22270eac at level 3 | For the audit below | 20 s | 5 | 4,386 | 17, all refusals of archives at that level. The tester should have left that client out. |
| 91003 | b721b240 | 32 nodes, two catalog cells, slow nodes, leaders, entry nodes and cuts, trees of 3,000 files | **2 s** | 18 | 8,504 | 0 |
| 91004 | d6895fc2 | All faults, `--overlap 1` | 20 s | 11 | 6,613 | 2: each site kept 2 of 1,872 chunks twice |
| 91005 | 05e32598 | Slow nodes, one after another | **2 s** | 13 | 7,364 | 0 |
| 91006 | 78715cdb | `--rotate --overlap 1`, with a replaced site and images of whole machines | 20 s | 23 | 8,900 | 5, from the tester's new step: the judge wanted an audit entry for a credential that the old file made offline. With that step excused, the same record has 0. |
| 91007 | 4e8ae117 | Slow nodes, one after another | **2 s** | 15 | 9,370 | 0 |
| 91008 | 153aed25, level 3 to 4 | An upgrade with refiling, beside cuts and old and empty disks | 20 s | 15 | 10,324 | 0 |
| 91009 | 0.7.0 to f1252e82 | An upgrade host by host, on saturated cores | 20 s | 10 | 5,641 | 0 |
| 91010 | f1252e82 | 48 nodes, two catalog cells, empty and old disks, and a site alone at the next backup | 20 s | 16 | 5,434 | 2: 2 of 1,355 chunks twice |
| 91011 | ba29cf0e | All faults, `--overlap 2` | 20 s | 30 | 12,397 | 2: 14 of 4,247 chunks twice |
| 91012 | a92837e3 | 32 nodes, two catalog cells, all faults, `--overlap 2` | 20 s | 36 | 13,338 | 2: 32 of 2,830 chunks twice |
| 91013 | 0.7.0 to 76f9156d | An upgrade host by host | 20 s | 12 | 5,287 | 0 |
| 91014 | 86323608 | Slow nodes, leaders and entry nodes | **2 s** | 8 | 4,894 | 0 |

No run lost a saved backup, broke a lock or a hold, or served wrong or erased bytes.
The runs at 2 s had `--pace 8` or `10`, and left out some clients, such as those of images and mounts, so that four cores had time to spare. A small backup usually took 0.3 to 0.6 s in them.
In the upgrades, each machine's backups, restores, agent and S3 endpoint now go to and fro between the releases. Before, all clients changed with `upgrade finish`, and endpoints never.

## What is written below level 4

Reading 1,000 new lines of `.proto` files cannot show which fields are ever set. So the program was built at level 3 with a probe in the generated code, which logged each field, message and call that 0.7.0 lacks, whenever one was encoded or served.
It ran under the recorded check (91002 and 91008). No log command or stored record had any. These did appear:

| What | Why 0.7.0 bears it |
| --- | --- |
| `Backup.line`, `BeginReply.promises` and `root_voucher`, `JobChanged`, `JobList.removed`, `PreviewReply.unthinned`, `S3Key.issued_by` | They are in replies, whose unknown fields are passed over. |
| `upload.promise`, from a client | A node of 0.7.0 refuses it for good, and the client stops asking. |
| `SaveRequest.root_voucher` | It is sent only if a new node gave it. If that node then dies, one of 0.7.0 refuses the Save as unavailable, and the client tries the next. **A backup can fail so if no other node of the cell is new.** That takes a client that was upgraded before the nodes, against the changelog's order. It was found by reading, and not seen. It has since been fixed: no node gives a voucher below level 4. |
| `JoinGroup`, `JoinedGroup`, `NameRequest` | They only moved to another package. |

What the checker does not reach (rehearsals, the tiebreaker, the daily check's cursor) and what is no protocol buffer (the index's journal, filter and rows) was read. Each is behind a test of the level.
The changes after 153aed25 were only read, and run beside real nodes of 0.7.0.

## Drawn histories on real processes

A script drew nights of edits, erasures, locks into several generations, redactions, parking, dead leaders, restarts during cleanup, and empty and old disks. `check` followed each cleanup.
In the end each site alone restored every backup. Some backups held 2 MiB of their own, which had to leave both sites after an erasure.

| With | Runs | Outcome |
| --- | --- | --- |
| Refsets as differences, and then saved marks | 4, with 687 backups | Nothing was lost, and all that was erased was freed. |
| 15 rotations, with the command killed, cuts, and disks or whole machines from before | 2, with 646 backups | The same. Holds and cases stood, and every older file's credential was refused. |
| Five or all machines of a site on old images | 2 | The same. |
| Eight like first backups at once, beside cleanup and faults | 3, with 31 rounds | The same. Two runs waited until the tester mended the link, as a large backup whose commit meets a cut does for five minutes, even with `--park`. |
| Edits of files of 5 MiB, beside erasures of their parents | 2, with 420 backups | The same. |
| Two or three disks emptied at once | 2 | One passed. **The other lost 39 keys, by the tester's error:** it emptied three disks at both sites at once, which is beyond the promise. `status` said so. |
| Rewrites that pass the page cache by, on ext4, with restarts | 1 | Nothing was lost. Neither a full disk nor a power cut was tried. |
| Kills of some or all nodes during cleanup, after the index began to track its drops | 1 | Nothing was lost. |
| A year of weeks, with locks, holds, cuts and dated backups | 2 | 93 reports that skip old backups equalled those of a client that reads all. |

The first two runs stopped on a mistake in the script.

## By hand

| What was tried | Outcome |
| --- | --- |
| A site and every config lost in mid-rotation, then `site replace` | All restored. A client of 0.7.0, receipts, the audit trail and an archive still worked. The script's first run had errors of its own. |
| Only disks from before a rotation left, with no state folders, and the new file | **Every enrolled machine exited 5 for good,** while `status` was healthy. Fixed in 78715cdb. |
| Imports of one archive through both sites, beside a dead leader, a cut or a retirement | Each backup was added once, and no hold was left. |
| Multipart uploads of 64 to 130 parts, and objects around 512 KiB and 2 MiB | All came back from one site. A completion takes 5 s if the leader dies, as it did before. |
| Edits and moves during backups of 40,000 files | Two of three missed a moved file, and named it with exit 7. Each next backup equalled the source. |
| Writers through memory maps that were made before and after a backup | Each next backup had their bytes. |

By reading, a large put that left a demoted node (492d496d) could have its buffer used again while the old connection still wrote from it. That node would refuse the changed bytes, so it could lose nothing. 49c3d44d fixed that.

## What had not been traced

| | Cause |
| --- | --- |
| `cat --once` gave the wrong message after 10 s | The node's "only parked" counts as transient, since the backup may be committed meanwhile, and the last try's error was reported. Now that refusal is. The wait stays. |
| A restore behind a stalling proxy had not ended after 100 s | A connection that stalls beside a live one to the same node is given up after 30 s, and that proxy stalled most. Four more restores ended after 10, 21, 77 and 100 s, the last two with exit 5 and advice to resume. |
| Chunks that are kept twice | Counted after each drawn step, most come from backups that share new chunks and are parked at both sites, as the manual says. Races under load, and paused nodes, add some. In 20 rounds of like backups without a fault, 22270eac and 78715cdb kept none. Those that four recorded checks kept were not traced one by one. They rose with the requests that one site took alone: 2, 2, 14 and 32 chunks for 26, 39, 100 and 140. So the check still fails on `duplicates` after long cuts. |
| `a pack has chunks that neither site can read`, with nothing lost | It showed once more, after old images. By the code, it is logged before anyone has asked whether a backup needs those chunks, and a site on old disks lacks some that its twin has reclaimed. A real loss has its own error. The line is no longer a warning. |
| The index's saved filter against kills and old disks | `TestAKeptFilterHidesNoKeyAfterPowerCutsAndOldDisks` gives a store the filters of other histories. No key was hidden. It fails if tables are told apart only by number. |

## Changed tests

Every change to an existing test since 22270eac was read. Most follow a new signature or add cases. Two allow more than before, each with the design that it tests:
the planner's table has no slow voters, since slowness no longer changes a seat, and in a cell that has spent its budget of probes a far slower node has 25 s to be demoted, where it had 10.
The test of edits to a long file now edits only where no cut can move, since its bound depended on the cluster's secret.

Most new tests of whole nodes, the log, claims and demotion passed 20 times on two cores. Those of rotation, and the index's last, were not repeated.
