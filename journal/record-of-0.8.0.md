# The record of 0.8.0

A tester (a model) who wrote none of the product ran [the recorded check](../checker/README.md) after the last fix, and the scripts of all earlier bugs. [The verdicts](promises-0.8.0.md) rest on this page.
No judge, step or script was changed. The nodes' data was in memory, on a machine that other tests kept busy.

## The recorded check

On 13793e328, six runs had **318 faults and 76,194 requests. None lost a saved backup, broke a lock or a hold, or served wrong or erased bytes.** Five of them had lesser violations, 16 in all.
The code that changed afterwards is built only for Windows or macOS. The three earlier runs and the two rehearsals are not in those sums.

| Seed | Code | Nodes | Cores | Seconds | Pace | Faults dealt from | Stall limit | Faults | Requests | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 93004 | 13793e328 | 32 | 3 | 630 | 12 | Disks | 20 s | 57 | 12,342 | 4: two `not-oldest-first`, and 25 of 3,697 chunks twice |
| 93005 | 0.7.0 to 13793e328 | 16 | 2 | 600 | 14 | Upgrade | 20 s | 46 | 9,550 | 2: 8 of 2,445 chunks twice |
| 93006 | 13793e328 | 32 | 4 | 905 | 12 | All | 20 s | 83 | 17,266 | 6: four `not-oldest-first`, and 40 of 3,754 chunks twice |
| 93007 | 13793e328 | 16 | 3, with 93008 | 912 | 16 | All | 20 s | 46 | 10,089 | 2: `backup-failed-by-case` and `read-refused-by-whole-site` |
| 93008 | 13793e328 | 16 | 3, with 93007 | 912 | 16 | All, with `--rotate` | 20 s | 44 | 9,321 | 2: 3 of 2,411 chunks twice |
| 93009 | 13793e328 | 32 | 5 | 540 | 10 | Slow | **2 s** | 42 | 17,626 | 0 |
| 93001 | 572571af0 | 16 | 5 | 450 | 8 | Slow | **2 s** | 35 | 17,478 | 1: `stall-on-slow-node` |
| 93002 | 572571af0 | 32 | 4 | 660 | 10 | All | 20 s | 52 | 13,017 | 2: 55 of 3,342 chunks twice |
| 93003 | 572571af0 | 16 | 3 | 660 | 10 | All | 20 s | 58 | 12,058 | 2: 19 of 3,458 chunks twice |
| 92001 | 37d0f6de8, a rehearsal | 16 | 5 | 200 | 6 | Slow, without `empty_two` | **2 s** | 14 | 8,365 | 0 |
| 92002 | 37d0f6de8, a rehearsal | 32 | 3 | 200 | 10 | All, with `--overlap 3` | 20 s | 15 | 5,722 | 3: `read-refused-in-doubt`, and 1 of 1,608 chunks twice |

| Faults | Flags |
| --- | --- |
| All | `--overlap 4 --prove 0.2 --just-saved 0.1 --tree 3000`. 93002 and 93003 had `--prove 0.25 --just-saved 0.15`, and 92002 the defaults. 93008 had `--tree 1500`, and 92002 had 2500. |
| Disks | The same, with `--only empty_,roll_back,rebuild,replace,kill_leaders,slow_` |
| Upgrade | `--upgrade-to PROGRAM --without two_jobs,third_copy --only mild,cut,kill_site,roll_back_site,empty_site --overlap 2 --prove 0.1 --just-saved 0.1 --tree 1500` |
| Slow | `--only slow_starved,slow_freezing,stutter,pause_leader,kill_leader,kill_entry,pause_gateways,empty_two --prove 0 --just-saved 0 --tree 2000`. 92001 had `--tree 1500`. |

Runs of 32 nodes had `--catalog-cells 2`. All had `--bulk 16`, or 8 in 93005, 93007 and 93008. The stall limits were chosen beforehand: the cores were 78% to 98% busy in the runs at 20 s, and 73% in 93001 and 93009.
Of the 318 faults, 49 struck disks, 41 killed or paused leaders, 34 slowed a node, and 25 made a site stand alone. Clients parked 461 backups, 19 of them large trees, and 5,545 restores ended with exit 0.
No run had `--network` or `--mounts`, a wide pack, a slow disk or a power cut. Each node of a catalog cell owns a part of the index, so owners were lost with those nodes, but no fault was aimed at a step of the upkeep.

| Violation | Cause |
| --- | --- |
| `stall-on-slow-node` | One backup took 2.7 s, where 2.45 was allowed. A node froze for 2, 0.5 and 2 s in a row meanwhile, and was not demoted. That is [N78](bugs/N78-node-freezes-again-and-again.md), but on cores that were only 60% busy. **The promise of 2 s does not hold for such a node.** A developer's own run (92601, on 60a8b96cc) had two such stalls, of 5.2 and 4.6 s. |
| `duplicates` | Each site reports them, so they count twice. They came only in runs with cuts and parking, which fits [S16](bugs/S16-chunks-stored-twice.md). They were not traced one by one. |
| `not-oldest-first` | All six came after wrong clocks, with two catalog cells. Four of those listings show a row that is dated ahead and holds its cell's later rows back, which is the known limit [L54](bugs/L54-row-dated-ahead.md). The other two are out of order by under 3 s. The record leaves some clients' rows out, so **their cause is not shown.** |
| `read-refused-by-whole-site` | `cat --once` asked for a name that had been erased, while west was on old disks and could not say what it had parked. It exited 5, and not 4. That refusal is [deliberate](bugs/Q4-error-taken-for-absence.md), but the manual did not have it. It is now a known limit. |
| `backup-failed-by-case` | A backup took 6.4 s on saturated cores, and exited 5 since a case on its source closed meanwhile. That fits the known limit [L36](bugs/L36-closing-fails-slow-backup.md), and was not traced. |
| `read-refused-in-doubt` | East was killed during an expiry, and west would not restore that backup. That is the known limit [L42](bugs/L42-row-in-doubt-does-not-restore.md). |

## The scripts

The first run was of a2c3c5420, eight at a time on five cores, before that day's changes to the product. Of 328 scripts, 316 passed, among them all 26 for the bugs of 0.7.0. Of those, 24 ran again on 13793e328, and passed. The 17 variants of the older scripts passed on de47e4b8c.
`written-device-is-saved-torn` and its variant were not run, since they write a setting of the shared machine's kernel.

| Script | Runs | Verdict |
| --- | --- | --- |
| `greedy-source-slows-all` | 6.0 and 15.1 s beside other scripts, and 4.1 s alone, against a limit of 2. Alone and in turn, 0.7.0 took 7.7 and 3.0 s, and 37d0f6de8 took 4.3 and 2.4. | **It stands.** That is the open [N31](bugs/N31-crowd-slows-other-sources.md). |
| `one-broken-link-stalls-backups` | The slowest backup took 31.9 and 6.3 s beside other scripts, against a limit of 5. Alone it took 0.9 s. | It fails on saturated cores. |
| `open-cases-outgrow-a-message` | Twice, beside other scripts, `restore` said that it could not check the cases within 3 s. Alone it passed. | It fails on saturated cores, which is a known issue. |
| `refill-chokes-thin-link` | On saturated cores, 330 MB crossed the link to copy 182, and a small backup took 51 s. On 37d0f6de8, beside one run of the checker, it passed with 311 for 304. | It failed under load, **and that waste was not traced.** |
| `wal-stops-at-quota-count` | It archived 6,660 segments beside others, and 19,980 alone on de47e4b8c. It needs 21,000 in eight minutes. | It cannot tell. None was refused. `TestAQuotaLimitsBytesAndNotTheNumberOfBackups` judges that bug. |
| `recover-hides-a-suspect-image`, `parked-night-leaves-wrong-images-unflagged` | A bitmap that does not name its parent now reads everything. | They cannot tell. Copies that add `--trust-bitmap` passed. |
| `shrunk-backup-displaces-whole-one` | Another job's stub is no longer marked as shrunk. | It cannot tell, and [a test replaces it](checks-of-0.8.0.md#the-scripts). |
| `delete-removes-excluded-in-replaced-folder`, `commit-settled-by-its-abort`, `failed-backup-returns-committed`, `erased-chunk-ids-stay-in-index` | Earlier fixes closed their way in. | They cannot tell, and [tests replace them](changed-tests.md). |

## The aimed steps

Of the 26 steps of `checker.aimed` that ran on 37d0f6de8, 24 passed. `failover` ran on 13793e328, and passed.
The step `upgrade` was left out. It demands that two releases refuse each other, which has not held since 0.6.0.

| Step | Outcome |
| --- | --- |
| `postgres` | Its third demand failed in two runs of three, and on 0.7.0 in one of two. With a site on old disks behind a cut, the recovery stopped and did not go live: that site answered, but could not say what it had parked. The refusal is [deliberate](bugs/Q4-error-taken-for-absence.md), and the step is older than parking. Why it comes only in some runs was not traced. |
| `go_package` | It did not compile, since the tester changed the source under it. It passed on 13793e328. |

## An erased chunk's name

A script worked out the enciphered names of 1,000 chunks from [the format's page](../docs/formats/index.md), and found each in all four copies of the index and in their journals. It erased half, and looked again at the compaction deadline of 60 s.
That was done on a2c3c5420 with `gc` and without, with all nodes killed, with three down, with two nodes or a site on old disks, with an emptied site, and with three of 32 down.

No entry and no journal had an erased name, and the other half kept their entries. In one of the eight runs, the bytes of 37 names were still in Pebble's tables, which the page allows.
The script's first version missed the standby's folders. Its runs agreed, with the bytes of 29 and 56 names left in two of them.

## By hand

| What was tried | Outcome |
| --- | --- |
| West was replaced. Then its old nodes ran alone, and east was to be replaced through them. | The tiebreaker refused, also with `--accept-loss`. The two commands did not race. In a cut, a client that reached both sites was refused sooner. |
| The tiebreaker's folder was away. | A restore worked, and a replacement exited 5. In another cluster, `--without-tiebreaker` was audited. |
| A rotation beside a parked backup, an open case, an archive and an S3 key, and then a site on disks from before it | It was refused in the cut. Afterwards the old file's credential exited 8, the key was gone, the machine went on, and the parked backup restored at the other site. The archive held its backup and kept the case open until it was retired. |
| A store of 0.6.0 with a parked backup, upgraded to 37d0f6de8 | The parked backup committed. Old backups were redacted, archived and imported into another cluster. The client of 0.6.0 still restored, and was told to upgrade when it saved files. Clients of 0.7.0 and 0.8.0 saved with configs from before. |

The tiebreaker's script and the rotation's first failed through the tester's own errors: wrong flags, a wrong folder, and the restore of an ID that a redaction had replaced.

## Changed tests

These were read, and each is as strict as before: ba6e55ed6, 7584a5ced, 3c16eb6b7, 30db9dc78, 21338a373, 477fc3c97, 81ec2daa3, 8b4218b03 and 572571af0. So are 965f12c9b and fcb0d71c2, apart from the tests that went with the code for old programs.
ff12c5aa1 is as strict with root, and without root it skips what Wine refuses.
8b4218b03 gives a test's crowd other data, so it was also run without the sources' turns. It then failed three times of three, at 2.7 to 3.0 s against its limit of 1.

Two of those changes show that `status` can lag. `--wait-healthy` can exit 0 and print a later answer that is not healthy, and a status just after `admit` can be healthy before that backup has committed.
