# Checks of the new commit path, the upkeep and the archive

A tester (a model) who wrote none of these features tried each soon after it was added. All of it shared five cores with other tests, and the nodes' data was in memory.
So few faults were dealt, and the times say little. The runs were on several commits, and none is the check of the release.

## The recorded check

No run lost a saved backup, broke a lock or a hold, or served wrong or erased bytes. All had `--stall-limit 20`, so **the promise of 2 s was not judged.** All but 81004 had `--known duplicates`.

| Seed | Code | Run | Faults | Requests | Violations | Chunks kept twice |
| --- | --- | --- | --- | --- | --- | --- |
| 81001 | Just before cae4877d, with its change | 16 nodes | 10 | 7,969 | 1: `read-refused-by-whole-site` | 13 of 2,399 |
| 81002 | 0.7.0 to bda64863 | An upgrade host by host, to its end, without `two_jobs` | 17 | 12,758 | 0 | 4 of 3,305 |
| 81003 | 4e84577b | 32 nodes, two catalog cells, a cell added, a tree of 2,500 files | 11 | 9,843 | 0 | 15 of 2,770 |
| 81004 | 0df56b71 | Mild faults and slow nodes, without six kinds of client | 11 | 6,289 | 0 | 0 |
| 81005 | 87b76cf3 | `--network --overlap 2` | 24 | 13,105 | 0 | 0 |
| 81006 | d0da34f5 | `--overlap 1`, with two large trees that may be parked | 26 | 12,043 | 0 | 0 |

In 81001, `cat --once` asked for a name that was only parked at east, while west went back to older disks. It rightly exited 5, but after 10 s, and with the error of a node whose log was not running.
So it did not say to add `--parked`. The likely cause is that the client takes east's refusal for an outage, and tries west. That is not fixed.
The second copies look like [S16](bugs/S16-chunks-stored-twice.md), and were not traced.

## The simulation

All 246 new seeds passed. One more run did not start, since it named a kind of fault that did not exist yet.

| Seeds | Code | Kinds |
| --- | --- | --- |
| 810000 to 810089 | cae4877d | All but `trees` |
| 811000 to 811079 | 0df56b71 | The same |
| 812000 to 812035 | 87b76cf3 | Those that strike disks |
| 813000 to 813039 | b4bda69b | Slow nodes, late calls, cuts and parking |

## By hand, where features meet

| What was tried | Outcome |
| --- | --- |
| `--taken` of an encrypted folder, dated after the job's last own backup | **A wrong answer.** The next backup raised no alarm, and was `last-normal`. Fixed in aa1388b5, and tried again. |
| A hold on a source, named like an archive's | It was accepted. The same commit refuses it. |
| `packaging/build-client` | **The Windows client had outgrown its limit.** Fixed in 0e3677ec. |
| Six trees of up to 4,000 files, edited at random for 39 nights, and saved by this client and by that of 0.7.0. Caches were warm, stale or cold, and parents were erased or redacted. | Both gave the same counts, marks and alarms. All that was restored was right, and no chunk was left in the end. |
| A warm cache on Linux and under Wine, while one site and then both went back to older disks | Every backup was saved, and the last restored at each site. |
| Archives against old disks, a dead site, clients of 0.7.0, closed cases, quotas, `--once`, holds on sources, a new catalog cell, approvals, and a trip through a second cluster | As the manual says. Nothing that was erased came back. |
| Kills and cuts during a writing, an import and a retirement, beside erasures | Each backup was imported once, and held. The erasures all came first, so that race was not met. |
| An index owner that was down during `gc`, on an old disk, or without its journal or with a rotten one | No chunk was stored again. Five stale entries stayed after all nodes were killed just after `gc`. The store was too small to have a saved filter. |
| A store of 0.7.0, upgraded, whose west then lost one release, lock, hold, erasure or redaction at a time | Both sites listed the same each time. |
| Twelve clients on 16 distinct hosts, whose entry nodes froze again and again | Each of 878 backups was listed once. How many were raced was not counted. |
| A proxy that refuses, is silent, answers without end, or cuts connections | Exit 5 with a reason and no password, or a right backup. **One restore had not ended after 100 s**, behind a proxy that silently stalled most connections. That was not traced. |
| `--same-data` through removals, other kinds of job and an old client | As the manual says. |

Three scripts first failed through the tester's own errors: a wrong flag, a credential without the role, and a missing label. A fourth made no officer, so Windows was not tried against approvals.
The client's package was built only as far as the Windows program, and not installed. The reviews of changed tests are [on their own page](changed-tests.md).

## Two copies of a request, and archives under faults

A second tester ran these on sixteen whole nodes in simulated time, from ae77a672. Calls between nodes and proposals were delayed at random. Faults came at random moments, so not every step is sure to have been struck.

| What was tried | Outcome |
| --- | --- |
| 79 runs of 60 clients each, with one entry node slow by up to 8 s at a third of its steps. They made small backups, uploads, rivals under `--once`, backups just under a quota, S3 puts with and without a condition, and erasures straight after a backup. That node or a cell's first was killed, or the link was cut before or meanwhile, with `--park`. | Over 800 calls were raced, about 200 of them a Save and 40 a Commit. Each acknowledged backup was listed once and restored at both sites, no refused or erased one was listed, and `check` found no damage. |
| 48 timings of two copies of one Save against the closing of a case that covers it | The case stayed open each time, and there was one backup. Two timings are kept as tests. |
| 124 writings, imports and retirements, the first two also beside a retirement, with four erasers racing. The link was cut, or a cell's first node, a site or the client was killed. | No backup of a finished archive was erased, none that was erased came back, and no lock was shorter. **Once a hold outlasted its retirement** ([F404](bugs/F404-hold-outlasts-a-retirement.md)). Once a writing that was retired as it began said that the archive "has been written already". |
| An import that begins while a case is closing, and whose client dies just after the commit | **A wrong answer.** The case stayed closed over a backup that had its paths. Only a call after the commit told a closing, and a repeated import does not make that call. Now the call before the commit ends the closing. Both halves of the fix are needed by `TestR31_ACaseDoesNotCloseOverAnImportWhoseClientDies`. |
| `TestR16_ASiteGoesOnFromTheCycleOfACellThatIsAhead`, which failed in most runs at b44570a9 | Cell 0 waited for nothing: it was never asked. The jobs that follow a catch-up shared one flag, and the daily check's cleared it before cleanup's had begun. 30d0ffc2 happened to remove that job. Each job now has its own flag, with which b44570a9 passed 40 of 40. |

After the fix, 24 more runs of the first kind and 60 of the third found nothing.
The first twelve runs of the first kind, and one of the third, failed through the tester's own errors: a wrong prefix, a case for sources without backups, and the retirement of an archive that had never begun. Two batches were stopped at their time limits, and only finished runs are counted.
By reading alone, a client that dies just after an import's commit also leaves that backup without its own entry in the audit trail. For a day after a failed closing, each imported backup adds to the case's record.
