# The promises, as a tester judged them on 669fe39e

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
