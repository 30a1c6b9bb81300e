# Checks of 0.8.0

A tester (a model) who wrote none of the fixes ran [the recorded check](recorded-check.md) and the scripts of all earlier bugs on e28c171d. Later commits were not checked here.
All of it shared twelve cores, beside the project's other tests, with a load average of up to 950 and a saturated disk. So few faults were dealt, and the times say little.

## The recorded check

No run lost a saved backup, broke a lock or a hold, or served wrong or erased bytes. None was free of violations.

| Seed | Cluster | Faults | Requests | Violations |
| --- | --- | --- | --- | --- |
| 80101 | 16 nodes, 300 s, `--pace 3` | 9 | 8,595 | 1: `request-forgotten` |
| 80102 | 32 nodes with two catalog cells, 330 s, `--pace 6 --bulk 16 --prove 0.2` | 19 | 11,055 | 4: `hung`, `duplicates` at each site, and a stall |
| 80103 | 16 nodes, upgraded from the programs of 0.7.0, 480 s, `--pace 4 --without two_jobs` | 7 | 11,295 | 5: `reshape-failed`, `heal-failed`, `unfinished`, `fault-gave-exit-1` and a stall |
| 80103 | The same, once the check set a tiebreaker | 13 | 13,622 | 5: `keys-left-on-disk`, `refused-by-lone-site`, `rig` and two stalls |

| Violation | Cause |
| --- | --- |
| `request-forgotten` | The checker's error. Two clients erased one backup and were shown one request. One had used its approval before the other's grant ended, which rightly exited 4. The checker now allows just that. |
| `reshape-failed`, `heal-failed`, `unfinished` | The checker's error. It left out `tiebreaker set` after the upgrade, so `site replace` was rightly refused. It now takes that step, and the site was then replaced. It still cannot replace a site before the upgrade is finished. |
| `fault-gave-exit-1` | The port that the checker had picked for an S3 endpoint was in use by the time that it started. |
| `hung` | A restore spent some ten minutes in `syncfs`, where no signal could end it. That call waits for every program's writes to the file system, and other tests kept the disk saturated. 0.7.0 makes the same call. |
| `duplicates` | 13 of 3,059 chunks. That is [S16](bugs/S16-chunks-stored-twice.md), or the same data parked at both sites. |
| `keys-left-on-disk` | Four key shards of a parked backup, whose site went back to older disks a second after it was parked. Losing that backup is a known limit, and nobody had erased it. Only a log's word destroys a shard, as in run 13104 of 0.6.0. |
| `refused-by-lone-site` | A client had last run before west was replaced, and east was then killed. It knew no live node. The check of 0.6.0 met the same. |
| `rig` | The checker's process that reads from a mount ended without a word. **The cause was not found.** Process IDs were being reused quickly, so a stray signal is possible. |
| Stalls | They took 3.6 to 6.5 s, with the cores 83% to 100% busy, and one came with no fault. They were not traced one by one. |

In 80102, just after five nodes went back to older disks, west logged ten times within a second that `a pack has chunks that neither site can read`. That was not traced. `status` never showed a lost pack, and the last `check --read-data` passed.
In the upgrades, the other faults began when all hosts but one ran the new program. No run added `--network`, `--mounts` or `--overlap`.

Another model read both changes to the checker, and found them as strict.

The judge's new rule, that a lone site must take `job run` only from level 4, was read here and is sound. It agrees with [the manual](../docs/jobs.md), and the runs that began at level 4 never showed a lower one, which would switch it off.
It has one gap: below level 4, an exit 9 of `job run` is no longer a violation.

## The scripts

The 26 scripts of the bugs of 0.7.0 all passed, as did two variants of the one for Z13. Of the 303 older scripts, 282 passed at first, with 12 or more at a time. Most ran with their data in memory. Their variants were not run.

| Scripts | Outcome |
| --- | --- |
| `recover-hides-a-suspect-image`, `parked-night-leaves-wrong-images-unflagged` | They could not tell, since a bitmap that does not name its parent now reads everything. Copies that add `--trust-bitmap` passed. |
| `shrunk-backup-displaces-whole-one` | It could not tell, since another job's stub is no longer marked as shrunk. The whole backup stayed in a copy without that demand, and in one that shrinks the same job. `TestR17_NeitherAnotherJobsStubNorAShrunkBackupDisplacesTheOnlyWholeOne` demands both. |
| `delete-removes-excluded-in-replaced-folder`, `commit-settled-by-its-abort`, `failed-backup-returns-committed`, `erased-chunk-ids-stay-in-index` | They could not tell, [as before](bugs/scripts-of-0.5.0.md). |
| `open-cases-outgrow-a-message` | It failed twice and then passed. `restore` said that it could not check 141 cases within 3 s, as it once did for 0.7.0, which passed here. **That check has become slower.** Side by side with 50 cases of 1,000 paths, six restores took 1.0 to 1.2 s, against 0.7 to 1.2 s on 0.7.0. Folding each path's accents is the likely cause, but no profile was taken. |
| `greedy-source-slows-all` | It failed twice, with 11.7 and 4.0 s against a limit of 2. That is the open [N31](bugs/N31-crowd-slows-other-sources.md), on a core that others used too. |
| `wal-stops-at-quota-count` | It ran out of time after 2,220 segments, and was not repeated. |
| `refill-chokes-thin-link` | It failed on the saturated disk, with 13 of 300 MB copied. It passed in memory. |
| `one-broken-link-stalls-backups`, `replacing-the-leader-stalls-backups` | They failed with backups of 28.4 and 4.03 s. With less load those took 2.1 and 1.4 s, and both passed. |
| `base-backup-of-busy-server` | It failed, since PostgreSQL spent over 70 s syncing its folder and did not start in time. It passed in memory. |
| `held-back-called-safe` | It failed: `reinstate` exited 6 while east had no leader, and the script read the backup at once. Why east was catching up was not traced. It passed in memory. |
| `old-cell-waives-the-second-officer` | It could not tell, since a node that it had not touched was down during its set-up. **The cause was not found**, as the script deletes its logs. It passed when repeated. |
| `last-second-is-forgotten`, `gets-fail-while-a-site-is-away`, `two-old-disks-forget-a-lock`, `erased-bytes-stay-beside-lost-chunks` | They could not tell, since a step of their set-up missed its time. Each passed with less load. |
| `redaction-gives-an-acl-to-another-user` | It lacked `setfacl`, and passed once that was installed. |
