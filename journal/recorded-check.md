# The recorded check

About 55 clients use the command line while faults strike a cluster whose nodes are separate processes. Every request and answer is recorded, and the record is judged
against [the 133 promises of 0.4.0](promises-0.4.0.md). Its author wrote none of the product. All 17 of its runs failed on 45713c4.

The checker is in `checker/`, and [the manual](../checker/README.md) says how to run it. Up to 0.5.0 it was kept outside the project, and only a patch to it was kept here.
The sections up to "Aimed steps and tools" are from that time, and use the names of its files then.

## What was adapted

| Change | Why |
| --- | --- |
| The delay line holds each call of a command in turn. Before the load it finds which call is the change: the first that acts when delivered after its client's death. Each run prints how often that one was held. | A change now begins with a call for a ticket, so holding the first call would prove nothing. |
| A `copying` row is judged as `committed`, for locks, holds, erasure and agreement. Only a site's duty to restore it alone is less. The last listings may have none. | The state is new. |
| Cases are opened with `--allow-absent`. | A patient's file may be in no backup yet. |
| A restore may exit 5 for a backup whose removal was due or asked for, and is logged at that site alone, while the other is away. | The twin no longer takes its own decision for final (L11). The backup's life had ended, so no promise covers it. |

No run gives `site accept-old` or `--accept-loss`: each fault leaves one whole copy, so the cluster must come back without them.

Two mistakes of the judge were corrected. It took a copy's own later redaction for a split listing, which shows now that copies are `unconfirmed` at first.
And it expected a fresh choice from a `recover` whose `--restart` had been killed before it forgot the last one.

## What was added

| Kind | Additions |
| --- | --- |
| Disks | Some of a cell's go back or are emptied, while the others run, are paused or start late, with the link cut or whole. Those that took a change go back beside those that missed it. Old disks are put forward again, all or some, at one site or both. Both sites go back in turn. Disks are unmounted at one site, or in both twins. Keys lie in a `key_dir`, or are lost alone. Three disks are lost while backups inherit chunks. |
| Network | 17 kinds of cut, by `nft` between the nodes' sockets: one link, a node, half a cell, a cell from cell 0, from its site or from its twin, clients from a site; one way, lossy, or of large packets only; also with kills. |
| Clients | Policies are set and removed, and nothing may expire after a removal. A policy's lock must refuse erasure at once. A quota must hold once acknowledged. Revoked credentials try to read. |
| Demands | At the first acknowledgement after a fault, either site must restore that backup alone. When `status` is healthy, a site must restore every backup with the other, and two nodes of each cell, down. No shard of a removed backup's key is left in any file. |
| Aimed steps | `aimed.py`, for the promises that random faults do not reach. |

## A second author's review

A tester who had written neither the product nor the checker reviewed those changes, and added `strict.py`, storms of restarts and long cuts.

| Finding | What was done |
| --- | --- |
| Before both sites went back, the checker made and erased a backup so that the marks would trip. That steered round D44. | Removed. |
| A read was excused for any backup that could have gone, even under a lock. | `strict.py` flags those. None has occurred. |
| Holds on sources in listings, their order, `latest` after a skew, needless exits 3 and 4, and refusals in the trail went unjudged. | `strict.py` judges them, and found L40 and L41. |
| Every clash of two policy changes is excused, though an activation causes some. It could hide a needless exit 1. | They are counted, and still excused. |
| A later reader found that the end was not judged at all if the listings never stood still. | That is now a violation. |
| A `copying` row's failed restore passes, as does one at a site that has lost three disks. | Accepted: both are beyond two lost disks. |

## Every run

Violations are as first judged, and no seed was repeated. Nodes and clients shared five cores, four from 6014 on, and six or more from 7000 on, with the data in memory.

| Seed | Commit | Options | Faults | Requests | Violations | They were |
| --- | --- | --- | --- | --- | --- | --- |
| 6000 | 91225a6 | `--nodes 16 --seconds 240` | 18 | 9,582 | 3 | **The checker's:** it took a later redaction for a split listing. The checker was still unchanged. |
| 6001 | 0570a5d | `--nodes 32 --catalog-cells 2 --seconds 300 --network --only net_` | 0 | 0 | 0 | **The checker's:** it failed before it started a node. |
| 6002 | 2edb7d3 | `--nodes 32 --catalog-cells 2 --seconds 300 --network --only net_` | 11 | 7,306 | 16 | duplicates 2 (S16); **the checker's:** 10 as in 6000, and 4 clashes of its own two policy clients |
| 6003 | 2edb7d3 | `--nodes 16 --seconds 420 --only disks --key-dir` | 20 | 9,326 | 14 | recovery-credential-ended-early 1 (A4's cost); **the checker's:** 8 restores at a lone site that had lost three disks of a cell, and 5 policy clashes |
| 6004 | b67ca20 | `--nodes 32 --catalog-cells 2 --seconds 420 --only disks` | 18 | 10,923 | 9 | recovery-credential-ended-early 1; **the checker's:** 4 as in 6003, 1 resumed `recover`, and 1 restore of a backup that was expiring |
| 6005 | e355b40 | `--nodes 16 --seconds 300 --only mild --network` | 23 | 13,820 | 2 | keys-left-on-disk 1 (two shards too many among 1,796); a backup failed by a closing case 1 (L6's cost) |
| 6006 | 4487f04 | `--nodes 32 --catalog-cells 2 --seconds 400 --overlap 2 --network --chunk-size 16KiB` | 20 | 12,128 | 6 | duplicates 2 (S16); **the checker's:** 4 restores at a lone site that it had also cut in two |
| 6007 | 6d720b5 | `--nodes 16 --seconds 360 --only empty,roll_back,rebuild,replace --prove 1 --just-saved .5` | 25 | 10,539 | 2 | duplicates 2 (S16) |
| 6008 | c59de60 | `--nodes 64 --catalog-cells 3 --seconds 400 --overlap 1 --network --pace 2` | 18 | 8,183 | 2 | duplicates 2 (S16) |
| 6009 | 89583ae | `--nodes 16 --seconds 300 --wan-rtt 150ms --officers 14 --overlap 1` | 19 | 8,704 | 12 | duplicates 2 (S16); listed-before-copied 10 (see below) |
| 6010 | 6a299a4 | `--nodes 32 --catalog-cells 2 --seconds 400 --no-removals --pace 3 --only roll_back,rebuild,empty --overlap 1 --key-dir` | 32 | 11,242 | 2 | duplicates 2 (S16) |
| 6011 | 173d43b | `--nodes 16 --seconds 360 --routine-cleanup --cleanup-interval 15s --overlap 2 --only empty,roll_back,rebuild` | 30 | 12,155 | 3 | listed-before-copied 3 (see below) |
| 6012 | a88978d | `--nodes 16 --seconds 300 --tree 8000 --overlap 2 --chunk-size 4KiB` | 24 | 8,259 | 0 |  |
| 6013 | 75402ce race | `--nodes 16 --seconds 200 --pace 4 --overlap 1 --only empty,roll_back,kill --bulk 16 --without big,resumed` | 11 | 2,561 | 0 |  |
| 6014 | 78f6538 | `--nodes 16 --seconds 300 --overlap 1 --network --key-dir` | 16 | 7,903 | 2 | duplicates 2 (S16) |
| 6015 | 78f6538 | `--nodes 32 --catalog-cells 2 --seconds 300 --overlap 1 --network --pace 2` | 17 | 5,981 | 2 | duplicates 2 (S16) |
| 6016 | 6afd885 | `--nodes 64 --catalog-cells 3 --seconds 280 --network --pace 3` | 9 | 4,285 | 2 | duplicates 2 (S16) |
| 6017 | 9e8b1f4 | `--nodes 16 --seconds 150 --overlap 1 --network` | 8 | 4,454 | 0 |  |
| 6018 | 0a4b679 | `--nodes 16 --seconds 150 --overlap 1 --network --key-dir` | 11 | 6,215 | 0 |  |
| 6019 | 0a4b679 | `--nodes 32 --catalog-cells 2 --seconds 150 --only empty,roll_back,rebuild,replace --prove 1` | 12 | 6,251 | 2 | duplicates 2 (S16) |
| 7000 | e88158f | `--nodes 16 --seconds 240 --overlap 2 --network --wan-rtt 60ms --officers 8` | 16 | 7,719 | 0 |  |
| 7001 | e88158f | `--nodes 32 --catalog-cells 2 --seconds 300 --only disks --overlap 1 --officers 6` | 16 | 8,110 | 3 | duplicates 2 (S16); **the checker's:** a `case redact` after a `case close` that had exited 6 |
| 7002 | e88158f | `--nodes 64 --catalog-cells 3 --seconds 260 --overlap 1 --network --pace 3` | 20 | 6,056 | 2 | duplicates 2 (S16) |
| 7003 | e88158f | `--nodes 16 --seconds 300 --only storms --wan-rtt 100ms --officers 14 --key-dir` | 13 | 8,160 | 0 |  |
| 7004 | e88158f | `--nodes 32 --catalog-cells 2 --seconds 240 --only mild --network --pace 1.5` | 11 | 6,645 | 2 | L36 and L41 |
| 7005 | e88158f | `--nodes 32 --catalog-cells 2 --seconds 300 --only empty,roll_back,rebuild,replace,add_cell --prove 1 --overlap 1 --routine-cleanup --cleanup-interval 15s` | 14 | 7,872 | 4 | duplicates 2 (S16); A25; **the checker's:** a lawful expiry before the trail was read |
| 7006 | e88158f | `--nodes 28 --seconds 280 --only roll_back,empty,storm,net_split --network --overlap 1 --officers 6 --pace 1.5` | 14 | 8,600 | 4 | duplicates 2 (S16); L40, by its signs, 2 |
| 7007 | e88158f | `--nodes 64 --catalog-cells 3 --seconds 270 --only storm,roll_back_to,add_cell,replace,net_cell,skew --network --pace 3 --wan-rtt 40ms` | 11 | 5,472 | 1 | L41 |
| 7008 | e88158f | `--nodes 16 --seconds 250 --only long --overlap 1 --wan-rtt 150ms --officers 14` | 4 | 8,162 | 0 |  |
| 7010 | 201cbe8 | `--nodes 16 --seconds 240 --overlap 1 --network --key-dir` | 9 | 3,822 | 2 | duplicates 2 (S16) |
| 7011 | 158f889 | `--nodes 32 --catalog-cells 2 --seconds 240 --only disks,add_cell --overlap 1` | 25 | 5,564 | 3 | duplicates 2 (S16); keys-left-on-disk 1 (see below) |
| 7012 | db94f1f | `--nodes 64 --catalog-cells 3 --seconds 200 --network --pace 3` | 8 | 3,217 | 2 | duplicates 2 (S16) |
| 7013 | f68b009 | `--nodes 32 --catalog-cells 2 --seconds 240 --only disks --overlap 1 --key-dir` | 18 | 7,602 | 7 | listed-before-copied 6 (see below; which disks had gone back was not traced); a `case redact` of a closed case that exited 1, as in 7001 |
| 7014 | 8e997b3 | `--nodes 16 --seconds 200 --overlap 2 --network --officers 8` | 19 | 7,975 | 2 | duplicates 2 (S16) |
| 7015 | 86470e9 | `--nodes 32 --catalog-cells 2 --seconds 220 --only replace,rebuild,empty --overlap 1 --network` | 12 | 5,348 | 0 |  |
| 8000 | cc56ac6 | `--nodes 32 --seconds 300 --network --overlap 1 --catalog-cells 2` | 16 | 7,308 | 2 | duplicates (S16) |
| 8001 | cc56ac6 | `--nodes 16 --seconds 280 --only limit_ --pace 1.5` | 24 | 10,752 | 2 | duplicates (S16) |
| 8002 | cc56ac6 | `--nodes 32 --catalog-cells 2 --seconds 300 --only disks --overlap 1 --pace 2 --key-dir` | 15 | 8,692 | 2 | duplicates (S16) |
| 8003 | cc56ac6 | `--nodes 32 --catalog-cells 2 --seconds 280 --network --only net_split_and_kill,net_cell_0_and_kill,net_cell_from,net_random,net_one_way,add_cell,net_split_cell --overlap 2 --pace 2` | 15 | 8,686 | 4 | duplicates 2 (S16); not-oldest-first 2 (L54) |
| 8004 | cc56ac6 | `--nodes 16 --seconds 260 --only empty,roll_back,rebuild,replace --prove 1 --overlap 1 --routine-cleanup --cleanup-interval 15s --wan-rtt 80ms --officers 8 --pace 1.5` | 20 | 9,203 | 13 | duplicates 2 (S16); false alarm of `audit verify` 1 (A36); a case open after exit 5, 3 (L53, by its signs); removal-audited-twice 7 |
| 8005 | cc56ac6 | `--nodes 64 --catalog-cells 3 --seconds 200 --overlap 1 --network --pace 4` | 14 | 6,273 | 2 | duplicates (S16) |
| 8006 | cc56ac6 | `--nodes 16 --seconds 170 --only mild --network --pace 1.5` | 14 | 9,510 | 0 |  |
| 8007 | cc56ac6 | `--nodes 16 --seconds 260 --mounts --only fill_ --overlap 1 --pace 1.5` | 18 | 10,608 | 0 |  |
| 8008 | cc56ac6 | `--nodes 16 --seconds 170 --mounts --only up_to_headroom,kill_two,kill_leader,pause_leader --pace 1.5 --prove 0 --just-saved 0` | 11 | 8,217 | 1 | keys-left-on-disk |
| 8009 | cc56ac6 | `--nodes 16 --seconds 150 --only storms --wan-rtt 100ms --officers 10 --key-dir --pace 1.5` | 6 | 5,206 | 2 | removal-audited-twice 1, setting-audited-twice 1 |
| 8100 | 807c0ce | `--nodes 16 --seconds 240 --network --overlap 1 --key-dir` | 18 | 8,869 | 2 | duplicates (S16) |
| 8101 | 9eb26dc | `--nodes 32 --catalog-cells 2 --seconds 200 --only empty,roll_back,rebuild,replace --overlap 1 --network` | 12 | 7,207 | 2 | duplicates (S16) |
| 8102 | e155925 | `--nodes 16 --seconds 70 --network --overlap 1` | 9 | 5,290 | 0 | |
| 9000 | e155925 | `--nodes 16 --seconds 220 --network --overlap 2 --key-dir --officers 6 --pace 1.3` | 13 | 4,822 | 2 | duplicates (S16) |
| 9001 | e155925 | `--nodes 16 --seconds 200 --network --officers 5`, with resets of connections | 8 | 4,931 | 0 | |
| 9002 | e155925 | `--nodes 16 --seconds 220`, with parts of disks lost | 14 | 7,272 | 0 | |
| 9003 | e155925 | `--nodes 16 --seconds 240`, with changes of shape | 12 | 4,243 | 1 | **The checker's:** it ran two `node replace` at once, and one was rightly refused |
| 9004 | e155925 | `--nodes 32 --catalog-cells 2 --seconds 240 --network --overlap 1`, with old disks, cuts and kills | 8 | 4,766 | 5 | P22 1; duplicates 2 (S16); L54 1; keys-left-on-disk 1, as in 7011 |
| 9005 | e155925 | `--nodes 26 --seconds 200 --network --overlap 1 --key-dir`, with old, empty and rotten disks | 9 | 2,668 | 0 | |
| 9006 | e155925 | `--nodes 16 --seconds 220 --network --wan-rtt 80ms --officers 8`, with whole sites old or empty | 10 | 4,097 | 2 | duplicates (S16) |
| 9007 | e155925 | `--nodes 16 --seconds 130 --network --only mild` | 9 | 5,057 | 0 | |
| 9101 | 8fc5262 | `--nodes 16 --seconds 70 --network --overlap 1` | 6 | 2,967 | 1 | **The checker's:** by the trail, a backup expired lawfully between the last listings of the two sites. It now lists the first site again after the second |
| 9102 | 7f86cf2 | `--nodes 32 --catalog-cells 2 --seconds 200 --only empty,roll_back,rebuild,replace --overlap 1 --network` | 10 | 7,056 | 2 | duplicates (S16) |
| 9103 | c51d3fe | `--nodes 16 --seconds 200 --network --overlap 1 --key-dir` | 16 | 7,422 | 2 | duplicates (S16) |
| 9104 | c51d3fe | `--nodes 64 --catalog-cells 3 --seconds 180 --overlap 1 --network --pace 3` | 8 | 5,824 | 2 | duplicates (S16) |
| All | | | 867 | 427,087 | 160 | |

Six earlier runs used another adapted copy, which was lost with their commits and totals. Four, on 16 and 32 nodes, showed only L11, S16 and L5.
Seed 5104 found P13. Seed 5105 found D24, where a running restore called a live backup erased, and D25, where `audit verify` exited 1 for a side that had not compared itself.

## What the runs found

No run lost a backup, broke a lock or hold, served erased or wrong bytes, hung, or failed to heal by itself. These violations were the product's:

| Seen | What it is |
| --- | --- |
| `duplicates` | S16, which is open. Faults left 12 to 282 chunks twice at each site. The aimed step shows it with two nodes down at each site, and that later backups give the copies up. |
| `recovery-credential-ended-early` | The cost of A4's fix, and a breach of M98 as 0.4.0 worded it. |
| A backup failed by a closing case | The cost of L6's fix, and a breach of M28: one stuttering node held a small backup up for 4 s. |
| `keys-left-on-disk` | In 7011 a live backup had one of its six shards on two nodes. Most likely a store whose answer was lost had been repeated on a spare. An erasure wipes every node of the cell, so only a slot is lost. 6005 did not record whose its two were. Since fixed: [N16b](bugs/N16b-surplus-key-shard.md). |
| `removal-audited-twice`, `setting-audited-twice` | A site's disks were set aside, it went on, and they returned. The merged trail then had two entries for one change, one from each set of disks. No promise says that there is only one. Since fixed: [N16c](bugs/N16c-removal-audited-twice.md). |
| `listed-before-copied` | Three or four disks of one cell went back while its log stayed whole, and the other site was killed before repair had ended. Older backups were listed as `committed`, and exited 5 until that site returned. `status` was not healthy, and every backup made after the fault restored. A site stands alone with two disks lost, so no verdict counts this, but `copying` does not cover it. Since fixed: [N16a](bugs/N16a-committed-rows-did-not-restore.md). |

The same happens by design in the fault that loses three disks, so there only the backups made afterwards are demanded. A lone site is not asked to restore while it is itself cut in two.

## Aimed steps and tools

The steps were first run one by one, on 2edb7d3, b67ca20 and c59de60. Two expectations of M48 failed there by the steps' own mistake: they sought a backup's ID in the wrong byte order. B13 failed, as above.
Run together on 6afd885, they met 118 expectations, and failed that one of B13.

On a88978d, `demo` passed, and `bench history --seed 6100` had 25 faults, 20,807 requests, no violation and no needless error.

On e88158f the steps met 113 expectations and failed that one, and `demo` passed. `bench history` dealt no faults with seed 7100, and was interrupted with 7101.

On cc56ac6 the steps met 113 expectations and failed that one. From seed 8001 on, further clients judge `ls`, `diff`, `--at`, receipts, tokens, cases, quotas, policies and `audit verify --since` under load,
and there are faults of failing writes, few descriptors, SIGTERM and full disks. They found A36, L53 and L54, and a script of their author's found L52.

Another tester's own checker dealt 69 faults over 19,626 requests on loop-mounted ext4, XFS and btrfs, with power cuts and with full, failing and frozen disks. Nothing was lost.
Of its 25 violations, 20 were its own mistakes, and 5 were errors while a disk hung (P20).

On e155925 the steps met 107 expectations, without those for memory and PostgreSQL, and failed that one. Seeds 9000 to 9007 are a further tester's, who added faults that the patch lacks and left the judge as it was.
That tester's own lighter checker drew 454 faults over 4,411 requests, with damage to 24 kinds of file, bursts of changes of shape and listings of several pages, and saw no violation. Reading the code then gave L64.

Not reached: both sites on old disks for good.

## The move into the project, for 0.6.0

The checker was 3,900 dense lines outside the project, without types or tests, and nothing ran it but by hand. Someone who wrote none of the product
rewrote it as the package `checker/`. The record's format stayed, so the old and the new judge could be compared on the same two records (10000 and 10001 below).
The old one found nothing in either. The new one found only what it no longer excuses.

| Option | Outcome |
| --- | --- |
| Reformat the old files, and annotate them | Rejected. Rows were lists read by number, faults were nests of lambdas, and three files each re-judged what another had excused. |
| Rewrite it in Go, on `bench history` | Rejected. That shares the product's client package, and this check is worth having because it shares nothing. |
| ruff as the linter | Debian 12 lacks it. flake8 and mypy are there. The layout is that of `black -l 120`. |

### Excuses that were taken back

| It let pass | Now |
| --- | --- |
| Any error during a fault that `just_saved` followed, since that step kills a site and was counted as part of the fault | The step is a fault of its own, from its kill on. |
| Any error during most rollbacks of one node, since pausing the site for the image counted as harm. This one was found in the rewrite. | The image is a step of its own too. |
| Every clash of two changes of policy | `needless-policy-clash`, unless another client's change may have taken effect meanwhile. |
| A failed restore of a `committed` row at a lone site that had lost three disks | `listed-after-three-lost-disks` |
| A read that a lone site refuses while a removal is in doubt (L11) | `read-refused-in-doubt` |
| The backups of clients that judge themselves were left out of the last listings, so `keys-left-on-disk` named the wrong ones | They count for keys, space and the sites' agreement. |
| A stale `latest` or `recover` after a fault of the clocks, and any error with "quota" in it | Both are judged. Only the sources that are meant to pass their quota may be refused for it. |
| Stalls | Five kinds, by [the manual's bounds](../checker/README.md#stalls). |

A stall is measured against the run's own usual time, because the load is heavy for its cores by design. An absolute 2 s would mostly measure the machine.
The load now starts 10 s before the first fault, to learn that time. The last look waits for the last `--keep` and for any pause in expiry, where it used to wait 35 s.
Without that, the checker could kill a site just as a backup expired, and so cause `read-refused-in-doubt` itself, as it did in 10000.

### New promises

| Promise | How it is checked |
| --- | --- |
| `--once` | Two or three machines save one name at one moment, at both sites, with equal or different bytes and keeps of 2 to 25 s. Some are killed or frozen. |
| A pipe is refused | One dump in six comes through a pipe. |
| No node runs on a bare mount point | Two to sixteen nodes start with their tmpfs moved away. Others get an empty one. |
| Expiry is put off after a cut | Every listing in the pause must have each backup that fell due after the cut began. |
| Tokens and recovery credentials end with a new life | Three clients use theirs 15 to 45 s after the issue. A refusal needs a fault that could have begun a life, and a restart of the whole cell 0 demands one. |
| Settings are the same at both sites | Two administrators set one quota at once, besides the registers with one writer. |
| Marks name every commit | `roll_back_alone` starts a site alone on an image that is up to 3 s old. |
| The format level | With `--upgrade-to`, every third fault restarts hosts on a build that knows one level more, or takes one back. Then `upgrade finish` is run, and the old build must not start. |
| A machine remembers its last backup; holds are spared when histories meet | The aimed steps `last_backup` and `histories_meet`. Both put whole machines back, where the manual promises too little for the other clients' answers to be judged. |

### Every run of 0.6.0

Violations are as first judged. Runs had 16 nodes and four cores unless stated, and their data in memory but for CI's. Only CI's seed was repeated.
The count of faults includes the steps in which a site must stand alone. A run often began while the one before took its last look, so they shared the cores for a minute or two.

| Seed | Commit | Options | Faults | Requests | Violations | They were |
| --- | --- | --- | --- | --- | --- | --- |
| 10000 | 45c14cc4 | The old checker. `--seconds 200 --network --overlap 1` | 14 | 8,125 | 0 | The new judge finds 3 needless clashes and 1 read in doubt in this record. Its `erased-key-left` does not apply to old records, which lack some rows. |
| 10001 | 45c14cc4 | The old checker. `--seconds 200 --network --only mild --just-saved 0 --prove 0 --pace 1.5` | 14 | 10,679 | 0 | The new judge finds 4 needless clashes, and a stall of 2.3 s on a stuttering node. |
| 10002 | a03c33df | `--seconds 120 --network --overlap 1` | 8 | 4,922 | 4 | needless-policy-clash |
| 1 | a03c33df | CI's run, then without the clients that change policies; two cores, no root | 5 | 2,483 | 0 |  |
| 10003 | 94699595 | `--seconds 120 --mounts --only mount_,fill_two --pace 3 --prove 0.3`; two cores | 9 | 3,167 | 1 | needless-policy-clash |
| 10004 | 8efac373 | `--seconds 240 --network --overlap 1 --pace 1.5 --without archivers --upgrade-to`; **did not finish** | 6 | 3,937 | 69 | needless-policy-clash 1; **the checker's:** it may not set the limits of a node under another group, and stopped (2), and so never recorded the backup of a frozen client (66 `phantom`). `--network` now deals no `limit_` fault. |
| 10005 | 8ba02fb8 | `--seconds 200 --network --overlap 1 --pace 1.5 --upgrade-to` | 10 | 7,201 | 1 | **The checker's:** one of the two `--once` clients died on a row without labels. The upgrade was not finished in time. |
| 10006 | 682a5269 | `--nodes 32 --catalog-cells 2 --seconds 240 --only disks --overlap 1 --pace 2 --without archivers` | 9 | 7,170 | 2 | duplicates (S16) |
| 10007 | 669f25e9 | `--seconds 270 --only empty,roll_back,rebuild,replace,cut,kill_site --overlap 1 --pace 1.5 --prove 0.2 --upgrade-to` | 24 | 10,198 | 2 | duplicates (S16) |
| 10008 | 5f329e7e | `--seconds 240 --only mild --network --prove 0 --just-saved 0 --pace 2` | 14 | 11,947 | 2 | stall-on-broken-link: 5.8 s (N27) and 8.3 s |
| 10009 | 4d7ddba4 | `--nodes 32 --catalog-cells 2 --seconds 270 --network --overlap 1 --key-dir --pace 2 --prove 0.2` | 13 | 8,906 | 3 | duplicates 2 (S16); stall-in-refill 1, of 3.3 s with the cores 100% busy |
| 10010 | 138d6e03 | `--nodes 64 --catalog-cells 3 --seconds 270 --network --overlap 1 --pace 4 --prove 0.2` | 15 | 5,610 | 2 | duplicates (S16) |
| 1 | 39981b12 | CI's run; two cores, no root | 5 | 2,311 | 0 |  |
| 10011 | 39981b12 | `--seconds 130 --only storms,terminate,limit_ --pace 3 --wan-rtt 80ms --officers 8 --prove 0`; two cores | 5 | 3,569 | 1 | stall-without-fault, of 3.7 s with the cores 98% busy |
| 10012 | 967d65b9 | `--seconds 220 --network --only net_one_link,net_one_node,net_leader_from_twin,pause_leader,kill_leader --prove 0 --just-saved 0 --pace 2.5` | 9 | 10,970 | 1 | stall-on-node-failure, of 2.6 s with the cores 53% busy |
| 10013 | e6a60b2a | `--nodes 32 --catalog-cells 2 --seconds 240 --only disks,empty_,roll_back_five,replace --overlap 1 --pace 2.5 --prove 0.15 --just-saved 0.5` | 15 | 6,267 | 2 | read-refused-in-doubt 1 (L11); stall-in-refill 1, of 2.9 s with the cores 99% busy |
| 10014 | 367dd0a9 | `--seconds 230 --network --overlap 2 --pace 1.5 --prove 0.15 --chunk-size 16KiB --upgrade-to` | 12 | 8,205 | 0 |  |
| 1 | 42cf28a4 | CI's run; two cores, no root | 5 | 2,568 | 0 |  |
| All | | | 192 | 118,235 | 90 | |

No run lost a backup, broke a lock or a hold, served erased or wrong bytes, or saved a name twice. These violations were the product's:

| Seen | What it is |
| --- | --- |
| `needless-policy-clash` | As old as 0.5.0. A waiting change that took effect made another's request fail. It was fixed in cbffb3ec, and a second cause in 2c23cf93. It has not shown since. |
| `stall-on-broken-link` | 5.8 s while a leader and one cellmate were apart, which is N27. 8.3 s for a backup that was under way as both entry nodes were cut off from all nodes, but not from clients. After da0ed4c7, five such faults in 10012 gave no stall. The second depends on a backup's timing, so one run does not show that it is gone. |
| `stall-on-node-failure` | Open. A leader was paused, the cell had a new one after 0.94 s, and two backups took 1.7 s more. The cores had time to spare, so the manual's 2 s were missed. What they waited for was not traced. |
| `stall-in-refill`, `stall-without-fault` | All three came with no idle core, so they may be the machine's. They were not traced further. |
| `duplicates`, `read-refused-in-doubt` | S16 and L11, which are known. |

`listed-before-copied`, `keys-left-on-disk` and `removal-audited-twice` did not show in these runs, either before their fixes or after, so the runs say little about those fixes.

| Aimed steps | Commit | Met | Failed |
| --- | --- | --- | --- |
| All but `memory`, `go_package`, `last_backup` and `histories_meet` | a03c33df | 109 | B13, which is S16. M24, by the step's own mistake: it planted an empty file of key shards. Two of M93, since that commit had yet to refuse nodes of 0.5.0. |
| `last_backup`, `histories_meet`, `left_out`, and `upgrade` from 0.5.0, 0.4.0 and 0.3.0 | 682a5269 | 85 | None |
| `last_backup` and `histories_meet`, to see that they can fail | dc4a8c6f | 12 | 56: 43 of the 48 machines' questions were answered wrongly, and no held backup survived. |

Not run: the steps `memory` and `go_package`, and 256 nodes. Not yet judged under load: `mount` and `nbd`, `wal-fetch`, lookalikes in cases, and the series of a policy.
The step `postgres` still uses the recipe of 0.5.0.

### A second reading of the rewrite

Someone who wrote neither the product nor the checker compared the package at 1c072a7e with the checker of 0.5.0. The judges, the rig, the dealer and the last look
were read side by side, and the kinds of violation were compared by name. So were the clients that follow a source, a case, a token or a setting.
The other clients, the single faults and the aimed steps were not compared.

**No demand was loosened so as to excuse the product.** The demands on loss, bytes, locks, holds, erasure, space and the trail keep their conditions and their limits.
These differences let something pass, or hide it:

| Difference | Verdict |
| --- | --- |
| `guarded-backup-in-doubt` and `live-backup-refused-in-doubt` are gone. Such a read is now a `read-refused-in-doubt`. | It still fails the run, but a reader would take it for L11, which it is not. The old rules were applied to the records of 10000 to 10014: both reads in doubt are true cases of L11. The two kinds should come back. |
| A token or a recovery credential may be refused after any fault that took over two nodes of a cell at its site. Before, no such refusal passed. | The promise changed, and the changelog says so. But the excuse is wider than the promise, since a pause, or a fault in another cell than cell 0, counts too. In those records, 112 of 116 such refusals followed kills of three nodes or more at each site concerned. The other four followed failing writes on all nodes, at which nodes stop. The excuse should ask for restarts in cell 0. |
| The last look waits for the last `--keep` and for a pause in expiry, and tries six times for steady listings, not four. | Sound. The pause is a new promise, and has demands of its own. |
| `--network` deals no `limit_` fault. | The checker may not set those nodes' limits. Runs without `--network` still deal them. |
| CI's run deals five mild kinds of fault, and allows stalls of 20 s. | It is new, and replaces nothing. It says nothing about stalls. |

`M4-erase-latest`, `M97-once` and `M97-unspent` live on as `M65-erase-latest`, `token-spent-twice` and `unspent-token-refused`.

### The last runs of 0.6.0

The same reader made these five runs on 26839444, each once, with the checker unchanged and `--seconds 240`. They ran side by side, on four cores each and six for 64 nodes.
They are the first since small packs go to their own cell and one partner, a refill crosses the link once, repair's pace changed, and cases reopen for unsearched backups.
They do not cover d2b31d4f, which changes when `status` calls a node full, or anything later.

| Seed | Options | Faults | Requests | Violations | They were |
| --- | --- | --- | --- | --- | --- |
| 10100 | `--network --overlap 2 --pace 1.5 --upgrade-to` | 11 | 6,616 | 0 |  |
| 10101 | `--network --only mild --prove 0 --just-saved 0 --pace 2.5` | 16 | 10,387 | 1 | stall-on-broken-link, of 4.3 s with the cores 53% busy |
| 10102 | `--nodes 32 --catalog-cells 2 --only disks,empty_,replace --overlap 1 --key-dir --pace 2.5` | 13 | 7,332 | 2 | duplicates (S16): 3 chunks at each site |
| 10103 | `--nodes 64 --catalog-cells 3 --network --overlap 1 --pace 4` | 10 | 6,266 | 2 | duplicates (S16): 36 chunks at each site |
| 10104 | `--mounts --only mount_,fill_ --pace 2` | 16 | 7,686 | 2 | stall-on-node-failure 1, of 3.2 s with the cores 97% busy; **the checker's:** rig 1 |
| All | | 66 | 38,287 | 7 | |

No run lost a backup, broke a lock or a hold, served erased or wrong bytes, or failed to heal. No read was refused in doubt.
Each of the 56 tokens and recovery credentials that were refused for a restart followed kills at the sites concerned.

| Seen | What it is |
| --- | --- |
| `stall-on-broken-link` | New, and open. West's leader was cut off from every node of the east, 217.5 s into the run. Eleven backups that began within three seconds of that ended together, 0.2 to 0.3 s after that leader first logged that the other site did not answer. So they probably waited for it to notice, but that was not traced. The cut went on for 21 s more, and no backup was slower. In 10012 the same fault struck the east, and gave no stall. Whether this one is older than these changes is not known. |
| `stall-on-node-failure` | Two backups, as two nodes were stopped to take their disks away. No core was idle, so it may be the machine's. It was not traced. |
| `rig` | `fill_many_and_restart` started a node on a full disk, and the node stopped with "no space left on device". [The manual](../docs/storage.md#when-a-cell-is-full) says that it will, since the nodes of `dev up` keep no ballast. It served again once it had room. The fault expects such stops, but counts a failed start as its own failure. That is not yet corrected. |

The draws emptied single cells but no whole site, and replaced no cell or site. In 10100 the upgrade was finished, but the old release was not started afterwards.
A paused leader in 10101 stalled no backup for over 1.8 s, which does not show that the stall of 10012 is gone.

## Parking, images, mounts and S3

Someone who wrote none of the product listed [what these features promise](promises-0.6.0.md), and added clients for them. That list also says what is still not judged.

### The short run failed in CI

On 8291fbc0, `case redact` exited 1 eight times in CI, and named two lookalikes that the log did not show. The likely cause was found by reading: the load deletes `patients/1`,
a new `shared/1` can get its inode number, and the same number and last name then made a lookalike. Five runs of that commit on ext4, XFS and overlayfs did not reproduce it.
The product was changed to use no inode numbers (6e356527), and its own test forces that reuse. The judge was not loosened: exit 1 is still a violation there.

Now the client asks `case show` after such an exit, and prints the paths. For the first violation of each kind, the output has the related requests, the nodes' log lines and the kind of machine.
A further client makes true lookalikes and neighbours on purpose. CI leaves out the mount, which needs `/dev/fuse`, and the S3 clients, with which two shared cores dealt only two or three faults.

The short run can still fail by chance in theory, since S16, L36 and X2 are open and no kind can be switched off. None of them showed in any short run below.

### Changes to the judge and the rig

| Change | Why |
| --- | --- |
| `guarded-backup-in-doubt` and `live-backup-refused-in-doubt` are back. | The rewrite had lost them. |
| A token or recovery credential may be refused only if, in one round, two nodes of that site's cell 0 restarted and four were out. | That is the least that begins a new life. The dealer compares process IDs to learn it. Before, any large fault at the site was an excuse. |
| A start on a full disk may fail with "no space left on device", and with nothing else. | The manual says that it does. Seed 11201 dealt only that fault. |
| A parked backup, or a hold that exited 9, counts as saved from the next healthy `status`. It is excused only if its site lost over two disks of a cell before then. | So all the older checks apply to it, with no second model. |
| `status` and `check` may report damage in a round in which a parked backup was listed as damaged. A client then erases it. | They were right in 11107. Damage to a saved backup, or to a parked one without lost disks, is still a violation. |
| The last look waits a second time for the pause in expiry, for at most a fifth as long. | In 11301 it waited the 166 s that `gc` had named, and nothing expired. In a trial the countdown fell by 23.4 s in 25 s, which would leave about the 10 s from which `gc` does not wait. That run did not record what was left, so this is not proved. |

### Every run

Violations are as first judged, and only CI's seed was repeated. Runs have 16 nodes unless stated. "A branch" was a change before it landed.
Two runs nearly always shared four cores, on a crowded machine. **Wherever it was measured, a stall came with the cores at least 92% busy, so these runs say nothing about stalls.** None was traced.
The clients grew meanwhile. Among the long runs, those for parking took part in 11205, 11107, 11110 and the runs from 11301 on, and those for S3 in 11207 and from 11301 on.

| Seed | Commit | Options | Faults | Requests | Violations | They were |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 8291fbc0 | CI's, on ext4 and 2 cores | 5 | 2,559 | 0 |  |
| 1 | 8291fbc0 | CI's, on root and 2 cores | | | | **No verdict:** by a mistake it shared its folder and output with the run above. |
| 1 | 8291fbc0 | CI's, on xfs and 2 cores | 5 | 2,362 | 0 |  |
| 1 | 8291fbc0 | CI's, on ext4 and 1 core | 3 | 1,405 | 0 |  |
| 1 | 8291fbc0 | CI's, on overlay and 2 cores | 5 | 2,627 | 0 |  |
| 11001 | a branch | CI's, on tmpfs and 2 cores | 6 | 2,307 | 0 |  |
| 1 | 8291fbc0 | CI's, on ext4 and 2 cores | 5 | 2,849 | 2 | `case-redact-exit`, which the new client found |
| 11201 | 7c768980 | `--mounts --only fill_many_and_restart --seconds 120 --pace 4 --prove 0 --just-saved 0 --without lookalikes` | 4 | 2,511 | 0 |  |
| 1 | 6bfe0e35 | CI's, on ext4 and 2 cores | 5 | 2,327 | 0 |  |
| 11103 | 49933503 | CI's, on xfs and 2 cores | 3 | 1,740 | 0 |  |
| 11202 | 6bfe0e35 | `--nodes 32 --catalog-cells 2 --seconds 240 --network --overlap 1 --pace 3 --prove 0.2` | 14 | 7,402 | 4 | S16 2; L54 1, under slow clocks; stall-on-broken-link 1 (4.6 s) |
| 1 | 49933503 | CI's, on overlay and 4 cores | 5 | 2,615 | 0 |  |
| 11105 | a branch | `--nodes 48 --catalog-cells 2 --seconds 200 --overlap 1 --pace 3 --prove 0.2` | 4 | 4,251 | 3 | S16 2; `dev heal` failed 1 |
| 11203 | 49933503 | `--nodes 32 --catalog-cells 2 --seconds 240 --network --overlap 1 --pace 3 --prove 0.2` | 13 | 7,244 | 3 | S16 2; a stall |
| 11106 | 597e867d | CI's, on btrfs and 2 cores, no root | 5 | 2,364 | 0 |  |
| 11204 | a branch | CI's, on ext4 and 4 cores, `--pace 2` | 5 | 3,425 | 26 | **The checker's:** that branch had `--as`, and no `--image` yet |
| 11205 | 597e867d | `--seconds 180 --only cut,cut_for_long,kill_site,pause_site,flap,cut_one_way --pace 3 --prove 0 --just-saved 0.1` | 7 | 3,234 | 2 | A revocation exited 5, before one site could take it; a stall |
| 11107 | 597e867d | `--nodes 32 --catalog-cells 2 --seconds 240 --only kill_site,cut,roll_back_,empty_,replace_,rebuild --overlap 1 --pace 3 --prove 0.2` | 5 | 8,309 | 49 | Four damaged parked backups kept the cluster unhealthy, and **the run did not finish** (47); 2 stalls |
| 11206 | b3e71562 | `--nodes 32 --catalog-cells 2 --seconds 180 --only mild --pace 3 --prove 0 --just-saved 0` | 6 | 2,844 | 6 | Stalls, the worst of 13.5 s beside a stuttering node |
| 11108 | a branch | `--nodes 80 --catalog-cells 2 --seconds 200 --only empty_,roll_back_,rot_node,kill_leader,rebuild --pace 5 --prove 0.2 --just-saved 0.5` | 4 | 3,033 | 2 | S16 |
| 11207 | a branch | `--seconds 150 --only kill_leader,cut,kill_site,flap,empty_cell,pause_gateways --pace 3 --prove 0 --just-saved 0.1` | 8 | 4,505 | 0 |  |
| 11109 | cf97da0b | `--nodes 24 --seconds 240 --overlap 1 --pace 3 --prove 0.3` | 9 | 5,876 | 2 | read-refused-in-doubt (L42) |
| 11208 | 224f8d1d | `--seconds 240 --only disks,empty_,roll_back_,rebuild,replace --overlap 1 --pace 2 --prove 0.2 --key-dir` | 10 | 5,663 | 3 | S16 2; a stall |
| 1 | c5e152af | CI's, on xfs and 2 cores, no root | 4 | 2,031 | 0 |  |
| 11110 | a branch | `--seconds 200 --only cut,cut_for_long,kill_site,pause_site,flap,cut_one_way,kill_site_and_two --overlap 1 --pace 2.5 --prove 0 --just-saved 0.1` | 11 | 5,165 | 2 | S16 |
| 11111 | 08d01e80 | CI's, on root and 1 core | 2 | 1,139 | 0 |  |
| 11210 | 08d01e80 | `--nodes 64 --catalog-cells 3 --seconds 240 --overlap 1 --pace 5 --prove 0.2` | 15 | 5,635 | 465 | **The checker's:** it did not know exit 9 yet (461). S16 2; L54 1; a stall |
| 11112 | ae9ab632 | `--nodes 32 --catalog-cells 2 --seconds 170 --only kill_leader,pause_leader,kill_leaders,storm_of_starts,storm_of_pauses,roll_back_the_majority,empty_two,kill_cell --pace 3 --prove 0 --just-saved 0.2` | 6 | 3,749 | 0 |  |
| 1 | adbd76fd | CI's, on ext4 and 2 cores | 3 | 1,688 | 0 |  |
| 11211 | adbd76fd | `--nodes 24 --seconds 170 --only empty_,roll_back_five,kill_two,rot_node,replace_node,kill_site --pace 3 --prove 0.4` | 8 | 5,734 | 5 | L42 2; S16 2; a stall |
| 1 | 10eb116d | CI's, on root and 2 cores, no root | 2 | 1,746 | 2 | **The checker's:** space-not-freed, for the part of an S3 upload that it had not aborted |
| 1 | 10eb116d | CI's, on root and 2 cores, no root | 3 | 1,814 | 0 |  |
| 11301 | 10eb116d | `--nodes 24 --seconds 420 --network --overlap 2 --pace 4 --prove 0.2` | 9 | 6,700 | 142 | not-expired 140 (see below); S16 2 |
| 11302 | 10eb116d | `--nodes 32 --catalog-cells 2 --seconds 420 --only disks,empty_,roll_back_,rebuild,replace --overlap 1 --pace 4 --prove 0.15 --key-dir` | 11 | 8,540 | 5 | role-exceeded 2 (see below); S16 2; **the checker's:** each site had rightly recorded a revocation that each took alone |
| 11303 | 0e81086c | `--nodes 64 --catalog-cells 3 --seconds 400 --network --overlap 1 --pace 7 --prove 0.1 --just-saved 0.1` | 11 | 6,367 | 5 | S16 2; 3 stalls |
| 11304 | 0d1ee0b4 | `--seconds 400 --overlap 2 --pace 3 --prove 0.1 --chunk-size 16KiB` | 16 | 6,821 | 2 | Stalls |
| 1 | ad85056b | CI's, on ext4 and 2 cores | 5 | 2,978 | 0 |  |
| 11402 | 4e5f1007 | `--nodes 48 --catalog-cells 3 --seconds 480 --overlap 2 --pace 5 --prove 0.05 --just-saved 0.15 --bulk 16` | 22 | 8,574 | 6 | needless-policy-clash 1; S16 2; not-oldest-first 2, under wrong clocks and so probably L54; a stall |
| 11401 | 4e5f1007 | `--nodes 24 --seconds 480 --network --overlap 2 --pace 4 --prove 0.05 --just-saved 0.15 --bulk 16` | 17 | 9,729 | 4 | S16 2; 2 stalls, in 11 s for which the checker's own watch on the cores has no sample |
| 1 | 1e7872d4 | CI's, on root and 2 cores, no root | 4 | 2,227 | 0 |  |
| All | | | 285 | 162,089 | 740 | |

No run lost a saved backup, broke a lock or a hold, or served erased or wrong bytes. The last long runs, 11401 and 11402, do not cover f7f20470 or anything later. These findings were the product's:

| Seen | What it is |
| --- | --- |
| `case-redact-exit` | `case redact` exited 0 although a redacted copy was a lookalike. Fixed in 6bfe0e35. |
| Damaged parked backups | Five disks of a cell went back after it had parked four backups. Losing them is within the promise, but they stayed for good, and by the manual one that had asked for a lock could not be erased. It now can be. |
| `dev heal` failed | A development node that was out of descriptors failed to read its orders, and never tried again. |
| `role-exceeded-hold`, `role-exceeded-credential` | Open, as N36. A forbidden `hold --source` or `credential revoke` exits 6 and not 8 if a node dies during its first try. The trail and the last listings show that neither took effect. |
| `needless-policy-clash` | [Fixed since](policy-clash.md). In 11402 one `policy remove` exited 1 with "the policies have changed meanwhile", although no other client had asked for a change for 12 s. It ran in a round that put twin cells on empty disks and back, beside a cut. |

Not run: 256 nodes, `--upgrade-to`, the aimed steps, and the 500 faults that are wanted on the final code.

## After the fixes to holds and objects

The author of those fixes made two more runs, with `--only cut,kill_site,flap,cut_one_way,kill_leader,kill_entry --pace 3 --prove 0 --just-saved 0.1`.

| Seed | Code | Faults | Requests | Violations |
| --- | --- | --- | --- | --- |
| 11501 | 61698528 | 22 | 12,423 | Each site kept 1 chunk twice |
| 11502 | 73e0b0c6 | 14 | 9,639 | Each site kept 8 chunks twice |

The duplicates were not traced. Two sites that park the same chunk each store it, and [the index's hubs](index-hubs.md) are new too.

A second reader judged two of the checker's own changes to be loosenings, which have since been undone. One damaged parked backup excused every report of damage in its round, at either site.
And the last look's second wait for the pause in expiry allowed 20% more time, where 6% was measured.

## Dates, upgrades, approvals and jobs

### The short run failed in CI again

`cat latest --at` was given a backup's listed date, 18:35:03Z, and read the next backup. The first guess was that dates are listed in whole seconds. They have milliseconds,
but JSON dropped a fraction of .000, and a time without a fraction stands for its whole second. So one date in a thousand named the wrong backup. The product was wrong (N70), and the check stayed.
A first 4,000 small backups had no such date. A second trial met one, which gave backup 43 for 35, and the right one with `.000` added.

Every client and judge of the short run was then read for assumptions about time, speed, ports, process IDs and midnight.

| Doubt | Outcome |
| --- | --- |
| The image client gave its server 0.1 s to listen. | It now waits until it can connect. |
| A killed restore's hidden folder might outlast a second try that exits 4. | Tried by hand. The product removes it. |
| A killed node's port or process ID might be taken meanwhile. | The ports lie below those of outgoing calls, and `dev` asks twice who holds the node. |
| The report and the policies might change at midnight. | The report's window is the last 24 hours, and a new day only keeps more. This was read, not run. |
| Two killed backups of one unchanged folder cannot be told apart, so the judge may take the wrong one's keep. | Still so. It has not been seen. |
| A snapshot's client may be frozen before its first call while two cases close. The judge would then blame the second case. | Still so. It has not been seen. |
| S16, L36 and X2 are open, and the judge assumes that the machine's clock does not step. | Still so. |

CI's command then ran 34 times without a violation, on ext4 as root, each time on the newest commit: 23 times with its own seed, and otherwise with new ones.
Those runs dealt 194 faults and made 2,856 to 4,666 requests each, where CI's failing run made 5,058. That cannot rule out a failure in one run of twenty.
A further run, seed 12230 below, failed. Another never started, since by a mistake its checker gave `dev up` a flag that its product lacked.

### Changes to the judge and the rig

| Change | Why |
| --- | --- |
| A damaged parked backup excuses only exit 1 of a `check` that names just such backups at their sites, and lost packs at those sites. | It had excused every complaint of its round. |
| The two waits for a pause in expiry stay within the run's age together, and the second is at most a tenth of the first. | The countdown runs 6% slow, as measured again over 60 s on 48 nodes. |
| After `rot_node`, a site runs `check --read-data` and heals before it must do without the other site and two nodes. | The test was wrong. Unread rot and two dead nodes are three lost shards, and the manual says that `status` cannot know of such rot. The demand itself is the same, and a second reader accepted the change. Seed 12106 dealt only that fault. |
| The officers' daily limit of erasures is 65,535, and restore credentials for the test of revocation come from the credential that needs no approval. | Otherwise they would wait for a second person. The limit itself is therefore not judged under load. |
| There are clients for approvals, jobs, unusual backups and a file that is overwritten in place, and a judge of the upgrade from level 1 to 2. | They are [new promises](promises-0.6.0.md#upgrades-and-the-fleet). CI's run leaves those clients out. |

### Every other run

Violations are as first judged. Runs have 16 nodes unless stated, and nearly all had `--bulk 16`. Upgrades went from format level 1 to 2. `WIDE` stands for twelve faults that make a cell of twelve mix 8+2 and 4+2 packs, such as `empty_four`, `replace_cell` and `limit_writes_many`.

| Seed | Commit | Options | Faults | Requests | Violations | They were |
| --- | --- | --- | --- | --- | --- | --- |
| 12100 | 6974e1e0 | `--seconds 200 --only cut,kill_site,flap,cut_one_way,kill_leader,kill_entry --pace 3 --prove 0 --just-saved 0.1` | 15 | 8,783 | 1 | read-refused-in-doubt (L42) |
| 12302 | 781a3031 | CI's, and `--seconds 240 --pace 2` | 20 | 12,473 | 0 |  |
| 12101 | f772339c | `--seconds 200 --only cut,kill_site,flap,cut_one_way,kill_leader,kill_entry --pace 3 --prove 0 --just-saved 0.1 --without parker,parked_records` | 18 | 8,693 | 0 |  |
| 12303 | a branch | CI's, and `--seconds 150 --pace 2 --without mounted,objects` | 16 | 12,210 | 20 | The loser of a race for one approval exited 1 and not 8. Fixed before approvals landed. |
| 12102 | 0f0fa090 | `--nodes 24 --seconds 420 --overlap 1 --pace 3 --prove 0.1 --upgrade-to` | 36 | 18,772 | 5 | N71 1. **The checker's:** it looked for `lockvault-s3` under the wrong name, and **did not finish** (4). |
| 12103 | cfce0015 | `--nodes 64 --catalog-cells 3 --seconds 330 --overlap 1 --pace 5 --prove 0.1 --just-saved 0.15` | 18 | 8,721 | 4 | read-refused-in-doubt 2; duplicates 2 |
| 12306 | cfce0015 | `--seconds 330 --overlap 2 --network --pace 4 --prove 0.05 --just-saved 0.15` | 12 | 8,303 | 3 | duplicates 2; stall-in-refill 1 |
| 12104 | c020c6e6 | `--nodes 24 --seconds 400 --overlap 1 --pace 3 --prove 0.1 --without approvals --upgrade-to` | 18 | 15,091 | 2 | duplicates 2 |
| 12307 | c020c6e6 | `--nodes 24 --seconds 330 --only WIDE --pace 4 --prove 0.2 --just-saved 0.15 --without approvals` | 13 | 7,304 | 10 | **The checker's:** unread rot and two dead nodes |
| 12308 | 862f2140 | `--seconds 330 --overlap 2 --network --pace 4 --prove 0.05 --just-saved 0.15` | 19 | 12,796 | 36 | **The checker's:** unread rot and two dead nodes (34); duplicates 2 |
| 12105 | b1cd66ff | `--nodes 32 --catalog-cells 2 --seconds 330 --only disks,cut,kill_site --key-dir --overlap 1 --pace 4 --prove 0.1 --just-saved 0.15` | 9 | 8,043 | 3 | duplicates 2; stall-in-refill 1 |
| 12150 | 25ddae3a | `--nodes 256 --catalog-cells 6 --seconds 200 --overlap 1 --pace 4 --prove 0 --just-saved 0.15` | 11 | 7,460 | 5 | L54 1; date-changed 1; expiry-put-off-too-long 1; duplicates 2 |
| 12309 | eb352584 | `--nodes 24 --seconds 330 --only WIDE --pace 4 --prove 0.2 --just-saved 0.15` | 17 | 11,254 | 2 | duplicates 2 |
| 12106 | b1205a44 | `--nodes 24 --seconds 120 --only rot_node --pace 4 --prove 1 --just-saved 0.3` | 6 | 4,841 | 0 |  |
| 12107 | 60ea660a | `--seconds 330 --only mild --network --pace 6 --prove 0 --just-saved 0 --tree 300` | 22 | 13,310 | 1 | stall-on-slow-node: one backup took 2.5 s, where 2.4 s were allowed, with the cores 80% busy |
| 12108 | a752305d | `--nodes 64 --catalog-cells 3 --seconds 330 --overlap 1 --pace 5 --prove 0.1 --just-saved 0.15` | 14 | 10,575 | 3 | duplicates 2; stall-in-refill 1 |
| 12401 | fff8bf1b | `--seconds 400 --overlap 2 --network --pace 3 --prove 0.05 --just-saved 0.15` | 17 | 11,932 | 2 | duplicates 2 |
| 12411 | fff8bf1b | `--nodes 64 --catalog-cells 3 --seconds 400 --overlap 2 --pace 4 --prove 0.05 --just-saved 0.15` | 16 | 10,735 | 2 | duplicates 2 |
| 12421 | fff8bf1b | `--nodes 24 --seconds 400 --overlap 1 --pace 3 --prove 0.1 --just-saved 0.15 --upgrade-to` | 11 | 9,385 | 3 | N72 1; duplicates 2 |
| 12431 | fff8bf1b | `--seconds 400 --only cut,kill_site,pause_site,flap,cut_one_way,kill_leader,kill_entry,pause_leader,empty_two --overlap 1 --pace 4 --prove 0 --just-saved 0.1` | 19 | 7,885 | 1 | stall-without-fault 1 |
| 12412 | acd32878 | `--nodes 64 --catalog-cells 3 --seconds 400 --overlap 2 --pace 4 --prove 0.05 --just-saved 0.15` | 30 | 13,251 | 8 | L54 2; N73 1; duplicates 2; 3 stalls |
| 12432 | acd32878 | `--seconds 400 --only cut,kill_site,pause_site,flap,cut_one_way,kill_leader,kill_entry,pause_leader,empty_two --overlap 1 --pace 4 --prove 0 --just-saved 0.1` | 21 | 9,353 | 3 | N73 1; 2 stalls |
| 12402 | acd32878 | `--seconds 400 --overlap 2 --network --pace 3 --prove 0.05 --just-saved 0.15` | 10 | 7,415 | 4 | N74 1; duplicates 2; a stall |
| 12422 | 6d2ad8ab | `--nodes 48 --catalog-cells 2 --seconds 400 --overlap 2 --key-dir --pace 4 --prove 0.05 --just-saved 0.15` | 15 | 9,706 | 3 | duplicates 2; stall-on-slow-node 1 |
| 12230 | 788a45da | CI's | 3 | 1,712 | 5 | N73, while a small backup usually took 8.5 s |
| 12413 | 33ef0f8c | `--nodes 64 --catalog-cells 3 --seconds 400 --overlap 2 --pace 4 --prove 0.05 --just-saved 0.15` | 10 | 11,133 | 6 | A parked backup that was lawfully lost 2; duplicates 2; 2 stalls |
| 12433 | 33ef0f8c | `--seconds 400 --only cut,kill_site,pause_site,flap,cut_one_way,kill_leader,kill_entry,pause_leader,empty_two --overlap 1 --pace 4 --prove 0 --just-saved 0.1` | 16 | 7,460 | 1 | stall-on-node-failure 1 |
| 12403 | 3687fa0c | `--seconds 400 --overlap 2 --network --pace 3 --prove 0.05 --just-saved 0.15` | 18 | 11,387 | 2 | duplicates 2 |
| All | | | 450 | 279,983 | 135 | |

No run lost a saved backup, broke a lock or a hold, or served erased or wrong bytes.

| Seen | What it is |
| --- | --- |
| `duplicates` | S16 or N42: the record cannot tell which. N42 was reproduced by hand: two sites that park one new file during a cut each store it. Two sources at one site do not. Its faults gave no duplicate in 12100, nor without parking in 12101, so another cause is not ruled out. |
| N71 | Just after an emptied site served again, a listing at the untouched site exited 5 as "behind the other site". The client now asks again. The cause was found by reading. |
| `date-changed` | A backup was parked under a clock that was ten minutes fast, and its commit corrected the date, [as designed](parking.md#smaller-decisions). The judge still reports that. |
| `expiry-put-off-too-long` | On 256 starved nodes the pause fell from 15.2 to only 12.0 s in 16 s. One silence of 6 s between twins would explain it, but the logs show none. It was not reproduced on 48 nodes. |
| N72 | [Fixed](bugs/N72-issue-audited-twice.md). East was put on old disks about half a second after it had logged a `credential issue`, and the command's retry was audited again, under the same serial. By reading, west had copied the trail's entry and had yet to log the credential. |
| Stalls | The runs shared a crowded machine. The one run that had time to spare, 12107, kept every backup within 1.3 s while a leader or entry node failed. The other runs' stalls were not traced. The worst took 15.1 s, and wherever it was measured, the cores were at least 87% busy. |
| N74 | [Fixed](bugs/N74-two-runs-withdraw-each-other.md). Two runs of one approved invitation raced through a restart of the nodes, and both exited 8. |
| N73 | Old, and since fixed. Each retry of an erasure waited for the newest revision of the holds on sources, so it gave up after 10 s if such changes followed each other without a gap. They took 2.5 to 25 s each, on a machine with over 400 runnable threads. The cause was found by reading. An erasure now waits only for the revision that it first confirmed: `TestR20_AnErasureDoesNotWaitForHoldsThatChangeAfterIt`. |
| `restore-called-damaged` | In 12413, six disks of a cell went back 0.2 s after it had parked a backup, during a cut. Losing that backup is within the promise, and the restore rightly exited 1. The judge allows this for listings and `check`, and not yet for restores. |

The runs from 12401 on dealt 183 faults, of which 44 were on 33ef0f8c or later. The 500 that are wanted on the final code were not reached. The aimed steps were not run.

Two short runs followed the last fixes, on 9c545fe7, with `--seconds 100 --overlap 1 --pace 3 --prove 0.05 --just-saved 0.15`. They were started by an author of the code.
Seed 12501 dealt 9 faults to 16 nodes, and left six chunks stored twice. Seed 12502 dealt 8 to 48 nodes, and left two. It also had four small backups stall, for up to 4.6 s, while one node was dead and another stuttered. That was not traced.

## The check of the release

### Changes to the judge and the rig

| Change | Why |
| --- | --- |
| The daily limit of erasures is the default of 100 again, but for CI's run. Beyond it a second officer approves each erasure, and the judge demands that none goes without. | With a limit of 65,535 it was never met. |
| Before rot is repaired, a lone site must restore everything with the rotten node up and one more node of that cell dead. | That is promised, and was no longer tried. |
| A parked date that was in the future may change once, at the commit, to one that has passed. A restore may find a parked backup damaged only after its site has lost over two disks of a cell. | Both were false alarms. The records of 12150 and 12413 no longer show them. |
| A lone site must issue a recovery credential without an approval. | The first change for approved recoveries let a refusal pass. |
| An empty backup may exit 6 under a severe fault, and must never be listed. `case redact` may exit 6 if it meets the limit midway. | Both answers are true. The second came when a lock ended after the approval. |
| A lone hold is released early if it keeps a damaged parked backup. | The officer waited for health, and health for the officer. |
| A token may be called expired while a clock is wrong. An approval covers every command that was shown its request. The step `installed` probes TLS from Go. | See below. Nobody else has read these three changes. |

### Every run

The runs from 13101 on are on the release's code, which is the same at b3708e77 and 69a57c69. Violations are as first judged, and no seed but CI's was repeated.
Runs have 16 nodes unless stated, and `--bulk 16 --tree 300`. Those from 13005 on have `--cleanup-interval 10s`.
**Seeds 13101 to 13109 shared 18 cores, so each cluster had a light load on a starved machine.** A small backup usually took 1 to 2 s there, and 0.2 s in 13111 and 13112.

| Seed | Commit | Options | Faults | Requests | Violations | They were |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | d182cbad | CI's | 4 | 2,296 | 0 |  |
| 13000 | 1c0bf4a8 | `--seconds 240 --pace 3 --only rot_node,stutter,cut,kill_leader,roll_back_site --prove 1 --just-saved 0` | 11 | 8,757 | 0 |  |
| 13001 | 760c1fa3 | `--seconds 200 --pace 10 --only stutter,pause_leader,pause_gateways --prove 0 --just-saved 0 --without big,database,large_tree,resumed` | 14 | 6,655 | 4 | Stalls beside a stuttering node (N78) |
| 13002 | a2973eb8 | `--nodes 24 --seconds 330 --overlap 2 --network --pace 6 --prove 0.05 --just-saved 0.1` | 14 | 8,254 | 4 | Duplicates 2; a stall; **the checker's:** an empty backup exited 6 |
| 13003 | 1296aba1 | `--nodes 24 --seconds 400 --overlap 1 --pace 6 --prove 0.05 --just-saved 0.1 --upgrade-to` | 15 | 13,379 | 6 | 3 stalls; **the checker's:** it kept a hold on a damaged parked backup and **did not finish** (2), and `case redact` met the limit midway (1) |
| 13004 | 32fb87b6 | `--nodes 48 --catalog-cells 2 --seconds 330 --overlap 2 --key-dir --pace 8 --prove 0.05 --just-saved 0.1` | 16 | 6,694 | 3 | Duplicates 2; keys-left-on-disk |
| 13005 | 7580aa0d | `--seconds 300 --overlap 3 --network --pace 14 --prove 0.05 --just-saved 0.1` | 13 | 4,385 | 0 |  |
| 13006 | 7580aa0d | `--nodes 24 --seconds 300 --overlap 2 --pace 14 --prove 0.05 --just-saved 0.1 --only mild,empty_four,limit_writes_many,replace_cell --upgrade-to` | 14 | 4,945 | 1 | **The checker's:** a wrong clock ended a token |
| 13101 | b3708e77 | `--nodes 256 --catalog-cells 6 --seconds 1020 --pace 14 --overlap 3 --prove 0 --just-saved 0.1` | 58 | 13,312 | 2 | Duplicates |
| 13102 | b3708e77 | `--nodes 64 --catalog-cells 3 --seconds 1140 --pace 14 --overlap 3 --network --prove 0.05 --just-saved 0.1` | 20 | 7,000 | 6 | 3 stalls; a replacement was refused, and the run **did not finish** (3) |
| 13103 | b3708e77 | `--seconds 1140 --pace 14 --overlap 3 --network --prove 0.05 --just-saved 0.1` | 59 | 14,300 | 5 | Duplicates 2; 2 stalls; expiry-put-off-too-long |
| 13104 | b3708e77 | `--seconds 1140 --pace 14 --overlap 3 --key-dir --only disks,storms,empty_,roll_back_,rebuild --prove 0.05 --just-saved 0.1` | 59 | 14,235 | 7 | Duplicates 2; a stall; keys-left-on-disk 2; exit-6-names-no-backup; needless-policy-clash |
| 13105 | b3708e77 | `--seconds 1140 --pace 14 --overlap 2 --only cut,kill_site,pause_site,flap,cut_one_way,kill_leader,kill_entry,pause_leader,empty_two,rot_node --prove 0.05 --just-saved 0.1` | 70 | 14,211 | 7 | Duplicates 2; 5 stalls |
| 13106 | b3708e77 | `--nodes 24 --seconds 1140 --pace 14 --overlap 2 --only mild,empty_four,empty_site,roll_back_five,replace_cell,limit_writes_many --prove 0.15 --just-saved 0.1 --upgrade-to` | 78 | 15,735 | 11 | Duplicates 2; 8 stalls; needless-error |
| 13107 | b3708e77 | `--seconds 1140 --pace 14 --overlap 3 --only mild,terminate,limit_ --prove 0.05 --just-saved 0.1` | 91 | 15,209 | 6 | Duplicates 2; 3 stalls; not-oldest-first |
| 13108 | b3708e77 | `--seconds 1140 --pace 14 --overlap 4 --only kill_,pause_,stutter,skew,terminate --prove 0 --just-saved 0.05` | 112 | 14,948 | 4 | 2 stalls; **the checker's:** erased-beyond-limit 2 |
| 13109 | b3708e77 | `--seconds 1140 --pace 14 --overlap 3 --only mild --network --prove 0 --just-saved 0.05` | 82 | 15,132 | 3 | Stalls |
| 13110 | b3708e77 | `--seconds 1140 --pace 14 --network --only mild --prove 0 --just-saved 0 --without big,resumed,large_tree` | 65 | 22,187 | 4 | Stalls |
| 13111 | 69a57c69 | `--nodes 64 --catalog-cells 3 --seconds 330 --pace 6 --overlap 2 --prove 0.05 --just-saved 0.1` | 35 | 13,750 | 3 | Duplicates 2; not-oldest-first (L54) |
| 13112 | 69a57c69 | `--seconds 360 --pace 6 --network --only mild --prove 0 --just-saved 0` | 25 | 18,166 | 2 | Stalls, with cores to spare (N78, N78a) |
| 13113 | 69a57c69 | `--nodes 24 --seconds 220 --bulk 64 --cleanup-interval 2s --pace 3 --only empty_four,roll_back_five,replace_cell,limit_writes_many,terminate_many,rot_node,empty_site --prove 0.8 --just-saved 0.1` | 19 | 16,125 | 2 | Duplicates |
| 1 | d8093a36 | CI's | 5 | 3,439 | 0 | |

| Seen | What it is |
| --- | --- |
| Duplicates | S16, or the same data parked at both sites. The record cannot tell which. |
| `keys-left-on-disk` | In 13104, the keys of two parked backups whose cells then lost their logs and kept their `key_dir`. Only a log's word destroys a shard, so they stay. In 13004, shards of two uploads that no client was told of, presumably for the same reason. None was of an erased backup. |
| `erased-beyond-limit` | A grant exited 5, and the trail had it 6 s later. That was first reported as a wrong answer. In fact another client had been shown the same request, and granted it with exit 0. |
| The refused replacement | A cell was destroyed while its twin was cut in two. `cell replace` exited 1, since the twin could not read all its shards. That is safe, but the rig repeats only after exit 5 or 6, and has not been mended. |
| `needless-error` | A credential that was issued before west's only cell was replaced knew no live node there, and was tied to that site. The judge excuses this only for revoked ones. |
| `exit-6-names-no-backup`, `needless-policy-clash` | Two true exits 6 while a site was killed. One message lacks the backup's ID. The other quotes a clash, though no other client was changing a policy. |
| `not-oldest-first` in 13107 | With one catalog cell, a parked backup was listed after another source's that was 6 s newer. Clocks had been wrong two minutes before, so it is probably L54, but that was not proved. |
| `expiry-put-off-too-long` | A pause of 95.4 s had 10.3 s left after 95.4 s, where 9.5 are allowed. The nodes were starved, as in 12150. It was not traced further. |

The aimed steps met 193 expectations on 707c8658, and failed two by the checker's fault. `go_package` was run outside the module. And Python lacks the key exchange that nodes now demand,
so its three refused connections had proved nothing. Both steps then passed on b3708e77.

### Stalls

Only 13001 and 13112 dealt mild faults with cores to spare. There, a killed or paused leader or entry node held up none of 705 small backups for over 1 s. Two other faults miss the 2 s:

- **A node that freezes again and again (N78).** This was the fault of 12502. In 13001, four of nine such faults stalled backups for 2.7 to 4.4 s. Each slow backup spanned two or more freezes.
  By reading, each short freeze earns the node four times as much patience, up to 5 s, so nobody fails over. Nor is it demoted, since it reports a freeze as waiting for a processor. No safe way was found to tell the two apart.
- **An entry node that is cut off from all nodes, and not from clients (N78a).** In 13112, four backups that began within 0.3 s of the cut took 4.1 to 8.1 s, much as in 10008. The cell had a new leader after 0.6 s.
  The times fit one or two waits of 4 s for an election at the cut-off node, which is an inference. No later backup of that 40 s cut was slow.

The other runs' stalls reached 14.2 s, and the worst came with no fault at all and the cores 98% busy. So they measure the machine, and were not traced one by one. The same is likely, and not proved, for the earlier 15.1 s.

### Verdicts

The counts are from seeds 13101 to 13112.

| Promise | On the release's code |
| --- | --- |
| Saved means saved twice; cleanup is safe; no wrong bytes | Held, over 11,151 restores. |
| Locks and holds; erased means gone | Held, over 2,742 refused and 2,985 acknowledged erasures. |
| Listings agree | Held. Their order across sources was wrong twice, around wrong clocks. |
| Exit codes are final and true | Held here. [The simulation](wider-simulation.md#the-release) found N77a and N77b. |
| Parking (F1 to F9) | Held, for 562 parked backups, but for that order once. |
| One-site holds and revocations (F13, F14) | Held, for 164 and 54. |
| Images, snapshots, mounts, NBD and lookalikes (F16, F18, F20 to F23, F36) | Held, over 968 comparisons of images and 1,248 reads. |
| S3 (F24 to F28) | Held, over 3,347 writes and 4,566 reads, with endpoints killed about 1,100 times. |
| Upgrades (F30) | Held, in the one run that upgraded. |
| Approvals and the daily limit (F31, part of F32) | Held, over 4,304 grants. |
| Jobs, unusual backups, cases, quotas, policies, access and the audit trail | Held. |
| Mixed geometries of packs, and rot at a lone site | Held, on thin evidence: only 13106 and 13113 had wide packs, and rot was read alone twice. |
| The cluster heals by itself | Held, but for the refused replacement. |
| A mild fault gives no error | Held, but for the client that knew only replaced nodes. |
| Each chunk is kept once | **Missed:** S16. |
| A failure stalls backups for 2 s at most | Met for a dead or paused node. **Missed** in N78 and N78a, and on starved cores. |
| F10 to F12, F15, F17, F19, F29 and F34 | Not judged under load. |

## Parked names and racing S3 writers, for 0.7.0

Nothing sent `--once` with `--park` or under a policy, no endpoint was frozen, and the judge of shared keys forgave too much. These runs added that. They had only the clients of S3 and of archived logs, the crowd and the listers, under cuts, lost and paused sites and wrong clocks.

| Seed | Code | Faults | Requests | Violations |
| --- | --- | --- | --- | --- |
| 33 | e991509c | 16 | 3,164 | G1 as `s3-wrong-object`, G2 as `s3-not-linearizable`, and G4 as `change-accepted-while-cut`. G3 did not show, so a client now watches each object for its hold. |
| 35 | e991509c | 5 | 1,792 | The same, and G3 as `hold-forgotten`. |
| 32 | 669fe39e | 15 | 3,057 | 10. One was a 503 from an endpoint that was frozen for longer than an upload may be silent, which now passes. The others followed the end of an endpoint by SIGHUP. |
| 34 | 669fe39e | 16 | 3,634 | 4, after another SIGHUP. The shell that had started the run ended at that time, so it probably sent the signal. That was not proved. |
| 34 | 669fe39e | 17 | 4,001 | None, with the run detached from that shell. |

The archived logs showed no violation on e991509c either, so only the judge's own tests show that it can fail. Two short runs with all clients called their parked backups phantoms, which was the judge's error.

## Two violations that were not traced

Both came from single runs on overloaded cores, during the work on full links and erasures. Nothing was lost.

- With seed 9131 and 150 ms between the sites, a redaction that raced two others exited 5 after 11 s, before any fault: "an earlier change is waiting for the other site". The wait at the daily limit's guard may have used up its patience. Three tries did not repeat it.
- Under `net_full_link`, a small backup at 4 Mbit/s outlasted the check's upload timeout of 6 s. That fault is not in `.ci/run`.
