# The history check

The aim was a check that shares no idea with the servers. Its model and load were written from the manual and the
client's reference before any server code was read.

## Choices

**One model for each backup, in five phases.** A plain register (absent, live, gone) cannot be right, because the
home knows of a commit before the twin and of a removal after it. So a commit and an erasure are each two steps
within the request's time, and only the home may show the phases between. That makes promise 5 exact: the check
allows no gap at all, where the promise allows 15 minutes.

**Unknown outcomes and expiry are steps that never return.** Porcupine may then place them last, which is the same
as never, so the model stays deterministic. A refused request is left out, and any later effect of it shows as a
violation.

**Time without timing.** A lock cannot start before it is asked for, so its start plus its length bounds its end from
below, on the checker's own monotonic clock. A removal raises the state's "now" to that bound, and every later step
must end after it. A slow machine only widens the intervals. Load averages of up to 1,600 gave no false alarm.

**Attempts are told apart by size.** A client that hears "unknown" or "failed" has no ID, and listings show no labels.
Each attempt of a source is padded to a size of its own.

**Changes are written when they start.** At first only answers were, and a record that was read while it grew showed
backups vanishing, since their erasures had not returned yet.

## Planted bugs

Each was built with `go build -overlay`, and run with seed 1 for 16 faults, or 19 for the second tries.

| Promise | Bug | Violations | First after |
| --- | --- | --- | --- |
| 1 | A pack counts as stored if the other site has not taken it in 0.3 s. | 65: restores found damage | 9 s |
| 2 | A lock ends by its date alone. | None at first. Then 29: locked backups were erased. | 24 s |
| 3 | An erasure does not wait for restores' leases. | 3: bytes came 0.1 to 0.7 s after the acknowledgement | 75 s |
| 4 | A claim does not rescue a condemned slot. | 22: restores found damage | 28 s |
| 5 | The home leaves unconfirmed backups out of listings. | None at first. Then 41. | 0.2 s |

The two misses were the load's fault, not the model's. Few skews set every clock ahead, and few erasures met a fresh
lock; now that skew is a fault of its own, and an erasure follows each lock. Random listings almost never fell inside
a commit; now one change in six is watched by listing at each site in turn.

From outside, bugs 1 and 4 look alike, so the check names both promises.

## Bugs found

None lost data, freed a lock or revived an erased backup. All were untrue answers or needless errors.

| Seen | Cause | Fix and test |
| --- | --- | --- |
| Exit 5, "no backup was made", for a locked backup that was committed. Once, in 12 leader faults on separate machines. | The leader died after the twin had decided. The client asked a node whose replica still showed the upload open; that node asked the twin to join it, and passed on "has ended". | Every "not found" in a commit is now settled against the home's current log. `TestR5_AGatewayThatLacksTheCommitDoesNotDenyIt` |
| By reading, beside that: the same answer if the backup had been erased before the repeat. | A tombstone was taken for an upload that never committed. | `TestR5_AnErasedBackupIsToldFromOneThatWasNeverCommitted` |
| Exit 1, "already has a hold", for a hold that this very request had placed. Twice in 20 whole-cell faults. | Only the home remembered requests, and it had lost its log. | The twin remembers those that were done. `TestR5_AHomeThatLostItsLogKnowsWhichRequestsWereDone` |
| Exit 4 from a backup, 8 times in 180 faults. | A repeated Begin found its upload ended by a restart. | It begins anew. `TestOnlyACommitInDoubtIsUnknown` |
| Exit 6 for a commit that was refused, three times. | The first guess was that the abort which settles the doubt ran out of its 2 s. It came back after that was fixed: a replica that lacks the abort repeats its refusal, and does not say that the upload has ended. | The abort has the route's patience, and the gateway catches up first. `TestACommitInDoubtIsSettledEvenIfTheAbortIsSlow`, `TestR5_AGatewayThatLacksTheAbortStillSaysThatTheUploadEnded` |
| Exit 5 from `gc` under single pauses. | Patience ran from the first failure, 20 s earlier in the same long call. | `TestALongCleanupOutlivesOneNodeAfterAnother` |
| "Denied" for a restore that began 0.1 ms after its backup was acknowledged. Once in 72,780 requests on separate machines, while one disk at that site was slow. | A gateway whose replica still showed the upload open allowed only the parent's chunks. The record does not name the gateway; a frozen replica reproduces the refusal. | It catches up before it refuses. `TestR15_AGatewayThatLacksTheCommitLetsTheBackupBeRead` |

The first had got past more than 1,000 faults on one machine. It needs the twin to have decided while a follower at
the home has yet to apply the commit. The test reproduces the same answer with a frozen replica.

## A mistake in the model

One run reported a backup that the twin had stopped listing, and then listed again. An erasure was under way: the twin
had logged it, and lost every disk before the home heard. The new twin copied the backup from the home, which listed
it as unconfirmed meanwhile, and the erasure then went through and was acknowledged. No system can keep a decision
that only destroyed disks knew, and promise 3 starts at the acknowledgement. The model now lets a removal that no
client was told of be undone, only during a fault that takes a cell's log. The same record then passes.

A second reader found that allowance too wide. It kept an acknowledged erasure final, but it also applied when the
*home* lost its log, where the twin still has the decision and must keep it. A scripted record of that passed. A fault
now records the site that lost the log, only the twin's counts, and the script fails as it should. The whole-cell
faults have not been run again under the narrower rule, and older records name no site, so they keep the wide one.

## Small backups, the audit trail and 200 nodes

Small backups now meet at a cell's first nodes and send a change without a query. Few of the load's backups had a
parent, a cache and a small change at once, and no fault aimed at those nodes. So the check gained machines and six faults.
A build that logged these paths showed, on 200 nodes with 150 machines, 14,093 puts without a query, of which 8,067
held a stored chunk, and 2,192 convoys of 2 to 13 uploads. The machine was shared, with load averages of 70 to 900.

Reading the manual again gave three promises that nothing checked under faults: receipts verify, the trail has every
change and restore, and a machine reaches only its own backups. The first two failed.

| Seen | Cause | Fix and test |
| --- | --- | --- |
| Acknowledged changes missing from the trail, in a run of 8 whole-cell faults. | Only the home recorded a change, and its leader copied the trail every half second. | A change copies the trail before it answers. `TestTheTrailKeepsAChangeWhoseHomeIsDestroyedAtOnce` |
| Receipts with four signatures, 7 in 112 faults. | A development cluster's cut link failed a call after its reply was decoded, and the next try added to that reply. | A failed call empties its reply. `TestAReplyThatACutLosesIsNotAddedToTheNext` |

Having the twin record each change too would close the trail's last gap, a change that is under way when its home is
destroyed. But every change would then be listed twice. That gap, and the last second's restores and expiries, are in the
manual's limits, and the check excuses them. Its first version let a lost restore use up a later one's entry, and blamed the later one.

Two allowances were narrowed. A lost log excuses only backups of that cell, where it had excused the whole site's.
Damage during a repair is no longer excused, since such reads now fail as unavailable.

| After both fixes | Faults | Requests | Violations | Needless errors |
| --- | --- | --- | --- | --- |
| 16 nodes, seeds 9105, 9106 and 9108 | 280 | 582,960 | 1 | 0 |
| 200 nodes, seeds 9107 and 9110 | 24 | 113,571 | 0 | 0 |

The violation lost nothing. A home listed a running commit as unconfirmed, lost seven of its eight disks, and the client
was rightly told that no backup was made. The model allowed such a listing only if the client was told "unknown".
The model was wrong: a home must list a running commit, and cannot know afterwards what a lost log held. It now accepts one
that is unconfirmed, at a home that loses its log during the request, and gone by the answer. A second reader agreed, and the same record passes.
That reader also found that one lost log excused every expiry of its cell from the trail. It now excuses only backups begun before the fault ended.

The planted bugs were planted again. With seed 1 and 16 faults they gave 71, 43, 8, 7 and 51 violations.

## A whole pack blamed for one dead chunk

Once in 1,008 faults (71a77ed, seed 9202), a restore tied to one site reported damage five seconds after four of that site's
disks were emptied. The backup later restored from each site alone. The nodes' logs showed the pack marked lost for one chunk
0.3 s before that answer, and unmarked 20 s later, while cleanup ran.

Each site reclaims by itself. A repair that asks the twin for a chunk which the twin has already reclaimed gets nothing, and marks
the pack lost. A read took that mark to mean that no chunk of the pack would come back. The logs do not name the slot, but
a test got the same mark and answer that way. A read of a marked pack now asks
the twin for the slots that it lacks, and is unavailable if the twin has one (47abf40). The false mark itself is gone too: see
[shard-store.md](shard-store.md#lost-or-dead).

## A manifest without a sequence number

Seed 12409, at 7c2f4fe, rotted one disk, and that node then panicked at every start, so the cluster never healed. Nothing was lost.
Pebble's compaction had met one key twice under sequence number 10, the first that it gives out. A manifest opens with a record that lists the tables
and has no sequence number; the next record has it, and Pebble takes damage there for a torn write. It then hides the old tables and counts
from 10 again. The damaged manifest was not decoded, but cutting a good one at every length reproduces the hidden tables.

This was the index, but a cell's state opens in the same way, and there old values could have come back over new ones. Both now count a table
that is not older than the next write as damage (70af28f, `TestAManifestThatIsCutAnywhereNeverHidesATable`). A store that has already
reused a number is not noticed: empty that node. The same seed then passed, though its files need not have rotted in the same places.

## Chunks dropped at a hang-up

The test of an interrupted backup failed once on two cores: the second try sent all 16 MiB again. A put whose caller had gone took that for a failed
flush and dropped its index entries, though the pack was stored. With a slow link between the sites, 0.2.0 did the same in two tries of three. The entries now stay
(7c2f4fe, `TestChunksThatWereBeingStoredAtAHangUpAreNotSentAgain`).

## A restore that outran its commit

Seed 12005 failed on a mistake in the check. A client saw an unconfirmed backup at its home, and asked the twin for it 25 ms before the commit was
acknowledged. The true answer, "not found", came 7 ms after that, and the audit check asked for an expiry to explain it. It now leaves out a restore that began
before the acknowledgement and may have gone to the twin (6bdeb93). Porcupine still judges those, and a second reader agreed.

## Damage reported during a repair, again

Fixed since: a slow twin was taken for one that is gone. At 70af28f, seed 12506, with a load average over 1,000, four of a site's disks were emptied. Two restores tied to that site then reported a chunk as "lost or
damaged at one site, and the other was not asked", 15 and 17 s later. The other site was up, and both backups later restored from each site alone. One
of them was saved after the disks were emptied. The logs name neither pack, and the cause is not known. That is the right answer when the other site is
gone, so a guess is that a starved twin was taken for gone.

In the same batch, seed 12508 had 151 requests denied: its killed nodes' ports were taken by another cluster, most likely one of another user's tests.
Seed 12534, on 160 nodes, was stopped after 6 faults for lack of time, with 5 uploads timed out.

## Redaction, cases, policies, roles and replacements

Checks of 0.3.0 by hand found wrong answers in features that this load never used. So it gained them, and the faults that replace hardware.

**A redacted copy is one more attempt,** told by its size like the others, whose commit is the redaction. A redaction that would repeat a size
is sent as an erasure instead. One model for a backup and all its copies was not built: three rules over listings say the same, and leave each search small.
The twin decides a redaction, so for a copy it is the twin that knows first. That is a gap in "listings agree", and the manual now says so.

**A running backup must be unable to start again.** The servers may turn a small backup away after a case closes, and it then reads its source
again, as a later backup that the case need not wait for. The load's source gives its file once, and kills a backup that asks twice. So any commit with that file is wrong.

**A cell that is rolled back while the other site is down** must have forgotten an erasure, or the manual lets it list what it has. The fault waits for one.

One allowance went: a change that was under way when its home was destroyed must now be in the trail. Each new rule has a scripted record that breaks it, in `check_test.go`.

| Seen | Cause | Fix and test |
| --- | --- | --- |
| A case closed, and 7 to 11 s later a backup with its file committed. Three times in the first 240 faults; in the two that were read, its home had been emptied meanwhile. | A small backup carried the log index of its Hello, to compare with that of the last cut-off. A new log uses the same indexes again. One guard refused an index that the log had not reached, but under load it got there in seconds. The simulation had led to a cut-off at each restart, which is needed but has the same flaw. | A cut-off is a random token, and must be equal. `TestASmallBackupThatOutlastsACaseStartsAgainWhateverItsHomeForgets` |
| Exit 5 from about one erasure in twenty, on a healthy cluster. | While a hold on any source spread from the map to the cells, a cell refused every removal for good. | The request waits until both sites' probes show the hold. The first fix missed redaction's early look, which the next run showed. `TestAHoldThatIsSpreadingDoesNotFailErasuresOfOtherSources` |

A build that printed each group's size showed 76 of 734 groups with two to eight members, under a light load. That build had the race detector, which found nothing in 14 faults.

After both fixes: seeds 301 to 306 at 4f1ee44, 401, 402 and 499 at f004c50, and 501 to 503 at 91ea019. One request failed needlessly, to show a case while two disks were emptied and a leader killed.

Seed 502 first failed on two mistakes in the check, and the same record passes without them.

- A home listed a small backup as unconfirmed and was rolled back. The repeated Save was turned away, and the client saved the backup once, under a new ID.
  The check knew only one ID for each request. It now drops such a row if it is unconfirmed, at that home, and from before the answer.
- A copy was listed only while its twin could still forget it, so the check never learnt its ID, and missed that a client had erased it.

## A second reading

Someone who had written none of the code read the corrections above, and the tests that had changed. The corrections are narrow, and two records with the real bug still fail.
The simulation was too lenient in two ways. It excused the keys and packs of every backup at a site that was catching up, and now excuses only those that began earlier.
It searched 400 seeds for a planted bug, and is back at 200; the last is found at seed 46.

| Tried on running clusters | Result |
| --- | --- |
| 498 small backups and 83 of a tree of 6,000 files, with erasures, 1,797 calls of `gc --wait` and 70 kills of a node, a site or all | The 251 that were left restored from each site alone. |
| 434 cuts of every node's power, on simulated disks, at a random write of a merge, wipe or rewrite | Every backup restored from each site alone. The test took 7 s a seed, and was not kept. |
| `recover`, killed 929 times in 95 recoveries, half of them with `delete` | Every tree ended equal. |
| `restore --delete` beside an erasure, 41 times, mostly frozen across it | Nothing was deleted before all was in place. Four exited 4 with some files replaced, where the manual said "as it was". The manual was wrong. |
| `cat --by-name` and `list --label` with three nodes of a cell down | The right answer or exit 5. |
| Rot in the state of three nodes, each over 32 MiB, and in the index of two | The listings agreed, and all healed. If the rot is found while the log is replayed, the process exits 1 and does not start again by itself; systemd does that. |

Real power loss [came later](#real-power-loss).

By reading, it found [a key that stayed missing for an hour](key-slots.md).

**A twin on old disks still answers for a commit whose data it is fetching.** It could hold that answer back until it is whole. But after a site's replacement
that takes weeks, and the open intent would block the backup's locks and erasure all that time. The data was on both sites' disks once, so the risk is that of any backup saved
a moment before the rollback. It has been [closed since](old-disks.md#what-was-under-way-during-a-rollback).

### The last runs

| Commit | Seeds | Faults | Requests | Violations |
| --- | --- | --- | --- | --- |
| 9a21397 | 81001 to 81004 | 263 | 145,719 | 0 |
| 6afcc28 | 82001, 82099 | 84 | 42,680 | 0 |
| b0ff3c7 | 83001 to 83014, 83099 | 282 | 169,976 | 0 |

Seeds that end in 99 had 208 nodes. The last batch shared 32 cores with the simulation and the race detector, at a load average of up to 1,200. It had one needless error.
Under that load, another test made eight backups of 32 MiB at once while nodes were killed in turn, and they failed with "the node is overloaded" or "fewer than 6 of the cell's nodes take shards".
It had passed at 6afcc28 under less load. The cause was [found later](stalls-and-overload.md#slow-is-not-down).

## Real power loss

Sixteen one-core virtual machines in two sites 20 ms apart, and a two-core one for the clients. `lockvault init` made the cluster, with 1 KiB chunks, an upload timeout of 5 s
and cleanup every 20 s. Data, keys and high-water marks were on a disk that drops unsynced writes with the power. A file written without a sync just before one cut had none of
its 64 KiB left on any machine. The disk does not tear a 4 KiB block, and a cut of all machines takes about half a second.

Beside `bench history --config --clients 12 --machines 4 --pause 150ms`, the command line backed up a changing tree of 6,000 files and 30 MiB. It killed a quarter of its first tries, erased
older backups, and compared restores with copies of what it had saved.

| Commit | Power cuts | Other faults | Requests | Large backups, restores | Violations |
| --- | --- | --- | --- | --- | --- |
| 9991fe2 | 4 of a node, two of them leaders; 2 of a site; 5 of everything, one of them 4 s into a start | A node and a site paused; the link cut; a cell split | 47,414 | 61, 33 | 0 |
| 9991fe2 | Both leaders at once; a site, silently; 6 of everything | Those of everything struck with every disk slow, with the link cut one way, while an empty machine was joining, and during `node replace` | 42,922 | 48, 29 | 0 |
| 837aada, on the same disks, with the clients of the next section | 2 of a site; 5 of everything | | 28,800 | 26, 20 | 0 |

After the second and third runs `check --read-data` and `audit verify` passed, and the five large backups that were left restored from each site. After the second, each site also restored them from a cold start with the other off.
No node failed to start. The record of such a run has no faults in it, so it cannot tell needless errors from others. Those of the third run all fell in a power cut.

## Large trees, resumed backups and the remaining promises

Reading the manual against the check left these unchecked under faults: quotas, the refusal of an empty source, `latest`, `diff`, restoring one folder, what `gc` frees, receipts asked for again,
revocation of open and resumed connections, recovery credentials, and what `check` says during a repair. Seven clients were added after the others, whose choices for a seed stay as they were.

Builds with coverage showed that the first tries missed their aim.

| Aim | First try | Why it missed | Now |
| --- | --- | --- | --- |
| A commit that surveys only the tree's differences | 2,400 files with long names, then 4,500 | The threshold counts entries and pointers, not bytes. With 4,500, six of seven commits changed over a third of the tree and surveyed it whole. | 8,000 files and fewer changes: 8 of 11 such commits survey the difference, and 7 log a patch. |
| A try that meets an interrupted one's chunks | Stop within 3 s, and try again within 8 | Few tries found anything. One client runs `gc` all the time, and that ends the sparing of such chunks. | `--routine-cleanup` runs no `gc`. Most tries then send 1.6 MiB of 5.4. |

| Planted bug | Found |
| --- | --- |
| `gc` runs one cycle of its two | After 49 s: the probe still found erased chunks. |
| A commit forgets how often its parent uses each chunk | Not in three runs. The count then goes below zero, and the commit surveys the whole tree, which is right. |
| The same, and the count stops at zero | After 12 s a restore was refused, and after 20 s `check` said that a tree and its refset differ. |

The check made two mistakes of its own. It asked for a recovery credential without a role. And it expected a revoked client to be refused after its cell had been replaced, but nobody tells such a client of the new nodes, so it reaches none.

| Nodes | Seeds | Faults | Requests | Violations | Needless errors |
| --- | --- | --- | --- | --- | --- |
| 16 | 201, 501 | 103 | 61,052 | 0 | 0 |
| 32 | 202, 402 | 114 | 80,723 | 0 | 0 |
| 208 | 399 | 20 | 10,565 | 0 | 0 |

Seeds 402 and 501 ran at 490f675 with `--routine-cleanup`, and the others at 837aada with the first tries above. The machine was shared, at load averages of 60 to 290.

One more run failed (79f8a3e, seed 704, 32 nodes, 30 faults), and was stopped once the cause was clear. On the healed cluster neither site gave the receipt of an acknowledged erasure. The twin's disks had been copied in the middle of that erasure and put back later,
so it had forgotten that it had finished, and its home never asked again. The simulation had found the same, and 3f16641 fixes it: a copy of the stuck cluster still refuses with the old program, and gives the receipt with the new.

**Each run now has cores of its own,** two for a small cluster and six for 208 nodes. The last batch before had let all runs share all cores, and a script failed at a load average of 1,200 for reasons that nobody could trace.

## The last check of 0.4.0

Someone who had written none of the code read what had changed since 9991fe2, and ran these on one 32-core machine. Simulated seeds found every bug; reading and real processes found none.

**Checks that had grown weaker.** With one entry node on a host, three in four of the faults against entry nodes missed it. They now aim at it, or at its stand-in.
The new simulator had stopped demanding the packs of a backup that is confirmed while a site catches up, and that a site which has caught up has fetched its keys. It demands both again.

The history check ran as `bench history --clients 7 --machines 2 --pause 400ms`, ten runs on 16 or 32 nodes and one on 208 at once.

| Commit, seeds | Disks | Faults | Requests | Violations | Needless errors |
| --- | --- | --- | --- | --- | --- |
| a29e5f5, 18001 to 18010 and 18099 | ext4, saturated | 335 | 156,315 | 0 | 1 |
| f632b50, 18101 to 18110 and 18199 | tmpfs | 1,032 | 488,164 | 0 | 15 |
| fd27607, 18201 to 18210 and 18299 | tmpfs | 372 | 207,192 | 0 | 2 |

The first row was stopped when the code changed, so it had no final demands, and I left out 368 errors from the faults that were under way then. Its one needless error was an erasure that
exited 5 while a leader was paused. The other 17 are refused connections soon after a cell's nodes had been replaced at both sites, within 80 seconds. I take it that those clients knew no living node.

| Simulation | Seeds | Logged commands | Failed seeds |
| --- | --- | --- | --- |
| a29e5f5 | 0 to 2,499 | 2.6 million | 227, 551, 1412 |
| f632b50 | 0 to 9,999 | 10.5 million | 547, 2613, 4606, 6573, 6631, 9997 |
| fd27607 | 10,000 to 11,199 | 1.3 million | None |

| Seeds | Cause | Outcome |
| --- | --- | --- |
| 551 | A twin that had adopted all of a group's members ended the group with no event. Cleanup waited for it until the cell's next change. | Fixed in f632b50. |
| 227 | A home on old disks adopted a decided commit, and answered its repeat before it had the key and packs again. | Fixed in f632b50. The alarm itself came from a demand that I had just added, and that was too strong: nodes repair such a key apart from the backfill. It now asks only that no key is left to fetch. |
| 2613, 6573, 6631 | A repeated request for a credential got a certificate with a later `Made` than its record. After the clocks went back, revoking the name missed it. | Fixed in fd27607. |
| 4606 | An erasure was refused, its home went back to disks from before that, and a copy of the request arrived 6.6 s later. The lock had ended, so it erased the backup. | **Open.** The twin does not hear of refusals, since they must work while it is away. A fence on changes that are passed to the home would stop copies held by nodes, but not those held on a client's way. |
| 547 | A home on old disks adopted an erasure that its twin had finished, and acknowledged it while four nodes that had yet to catch up still had their shards. They serve nothing until then. | **Open**, and now stated among the limits. The check is unchanged. |
| 9997 | A restore was in its site's trail, and missing from a listing 2 s later. The copy at the other site was 2.2 s behind, and the check waits 1.5 s. That the listing read the copy is inferred. | The check is unchanged. |
| 1412 | A restore's `syncfs` on the saturated disk outlasted the limit of two minutes. | Not the product. |

All 14 planted bugs were caught, each within 225 seeds. The race detector found nothing on the backup path. One run of it hung in a test of `shard`, whose store
was closed between saying that it had loaded and starting to save its table. fd27607 swaps the two.

**The table of places.** I shrank the segments and the limits, so that a small cluster saves its tables and loads them in the background. Then I killed all nodes 30 times, 20 of them during `gc`'s
compaction, and left every node's table as it was, deleted, old, rotten, short of a file or with its manifest cut. Each site restored the right bytes, and once all was erased no segment was left.
A history check of that build, with 50 faults and 27,545 requests, had no violation.

**Real power loss was not repeated**, because no machines could be had. The [last such run](#real-power-loss) was at 837aada, before the new failover and the trees in the last pack.

## The runs of 0.3.0

| Commit | Where | Faults | Requests | Untrue answers | Data lost, locks freed or erasures undone |
| --- | --- | --- | --- | --- | --- |
| 70af28f | One shared 32-core AMD EPYC: 36 runs at once on 16 or 32 nodes, seeds 12409 and 12501 to 12536 but 12534 | 1,022 | 949,845 | 2 | 0 |
| 8c0ac2c to 70af28f | 16 two-core virtual machines in two sites, and one for the clients: 4 runs | 34 | 823,312 | 0 | 0 |

The two untrue answers were those of seed 12506: while a site repaired four emptied disks, on a starved machine, restores tied to it reported damage and not
"unavailable". Both backups later restored from each site alone. In one more run, another program took the ports of killed nodes, and 151 requests were refused
with exit 8 for that. No error was counted as needless.

The separate machines were set up with `lockvault init` and an upload timeout of 5 s, and checked with `--config` and `--for`. They went through
power losses that drop unsynced writes (a node, a site, everything), killed and paused leaders, partitions between and inside the sites, packet loss, a slow disk,
clocks ten years ahead, an emptied disk and a destroyed machine.

These are the longest backups there, with 48 clients, 32 machines and 20 ms between the sites. The median was 0.17 s.

| Fault | Times | Longest backup |
| --- | --- | --- |
| A leader is killed | 6 | 0.6 to 1.2 s |
| A leader is paused | 3 | 1.1 to 2.1 s |
| A node loses 30% of its packets | 2 | 1.5 and 1.9 s |

On the one machine, at a load average of over 1,000, the longest were 4.9 s over 34 killed leaders and 4.7 s over 34 paused ones.

## Earlier runs

| Where | Faults | Requests | Untrue answers | Data lost, locks freed or erasures undone |
| --- | --- | --- | --- | --- |
| One shared 32-core AMD EPYC: 31 runs on 16 to 48 nodes | 1,410 | 1,022,090 | 10 | 0 |
| The same machine, near the release: 10 runs on 16 and 32 nodes | 1,000 | 192,250 | 0 | 0 |
| The same machine, the release itself: 3 runs | 103 | 28,212 | 0 | 0 |
| The same machine, with small backups, audit and access checked: 3 runs on 16 nodes and 2 on 200 | 304 | 696,531 | 0 | 0 |
| The same machine, at 8c0ac2c: 19 runs on 16 to 160 nodes | 1,008 | 1,783,590 | 0 | 0 |
| 16 one-core virtual machines in two sites, and one for the clients: 2 runs | 38 | 170,773 | 1 | 0 |
| The same with slow disks and links, and the default upload timeout: 1 run | 6 | 64,669 | 0 | 0 |
| 16 two-core virtual machines in two sites, and one for the clients: 2 runs | 20 | 143,819 | 1 | 0 |

The runs span several versions. The untrue answers had four causes, which are fixed and listed above;
one run, of 10 faults and 71,039 requests, came after the last fix and passed.

One run of the 304 faults failed on a backup that was listed as unconfirmed and then refused, as its home lost its log. Four
earlier runs, of 168 faults, found two bugs in the audit trail and in receipts, which are fixed.

The first two-core run also failed on a `gc` that waited out the default upload timeout. The second had a timeout of 5 s.

One of the local runs dealt no faults, and had a node replaced, a cell added and a dead site replaced under its load. The separate
machines were set up with `lockvault init`, and checked with `--config` and `--for`. They went through power losses
that drop unsynced writes (a node, a site, everything), partitions between and inside the sites, packet loss, slow disks,
clocks ten years ahead, a destroyed machine, and a site that came back with empty disks.

These are the longest backups on the one-core machines, with 48 clients and 20 ms between the sites. The median was 0.2 to 0.3 s.

| Fault | Times | Longest backup |
| --- | --- | --- |
| A leader is killed | 6 | 0.5 to 0.9 s |
| A leader is paused | 6 | 1.2 to 2.1 s |
| A node loses power, is cut off or is destroyed | 4 | 1.4 to 1.6 s |
| A node loses 30% of its packets | 7 | 0.8 to 4.1 s; 0.8 and 1.2 s in the latest version |
| A node's disk does 20 operations a second | 6 | 0.6 to 3.4 s; 0.9 s twice in the latest version |
| All that a node sends is 0.3 s late | 1 | 1.6 s |

## Left as it is

- A first node that is stopped for a quarter of a second at a time stalled backups for up to 3.2 s, about as long as it stuttered.
- Once, 200 nodes took 205 s to heal after all were killed, at a load average of several hundred. One site's nodes began
  to serve three minutes after the other's; the one whose log was read had logged nothing until then. Four more such faults took 14 to 32 s each.
- One disk capped at 20 operations a second made some backups take up to 14 s, and 30% packet loss at one node up to
  7 s. No client saw an error. Such a node is now [set aside](slow-nodes.md).
- With the default upload timeout, the check reported `gc` as hung. Its load kills clients in mid-backup, cleanup waits
  5 minutes for their uploads as the manual says, and the check's limit is also 5 minutes. The call began 20 s before the load
  ended; the next `gc` returned 322 s after that end. The limit is unchanged, so the check needs a cluster with a short timeout.
  With 5 s, the fix above, and the same seed and faults, 71,039 requests gave no violation, and all 21 calls of `gc` finished.
  Such uploads are now [ended sooner](stalls-and-overload.md#uploads-whose-client-is-gone).

At 50f4733, which has that fix, all eighteen seeds ran again: 1,008 faults and 959,060 requests, with no violation.

## The method

[The manual](../docs/testing.md#the-history-check) says how to run the check. This is what it does, as of 0.8.0.

| Clients | What they do |
| --- | --- |
| 24 people | Back up folders and streams, with and without a cache. List, restore, lock, hold, release and erase anybody's backups, and run `gc`. |
| 8 machines | Make small backups with their own credentials, which share chunks with short-lived ones. |
| 2 crowds | Make eight small backups at one moment, so that they commit in groups and share new chunks. |
| 3 officers | Open cases, hold sources, redact against rivals, and close a case while a backup that has read its file still runs. |
| 1 large source | Saves a folder that fills several packs. |
| 1 source of 8,000 files | Copies, changes and deletes files that share chunks, and half the time erases each backup once it has the next. Its commits survey and log only what differs. |
| 1 source that is interrupted | Is killed or cancelled after it has stored a pack, and tries again at once or after the upload's timeout. |
| 1 source of small packs | Drops files and brings old ones back, while cleanup thins and merges their packs. |
| 1 source under a quota | Asks for its latest backup, and tries an empty one and one that is too large. |
| 1 probe of cleanup | Erases the only backup of some data, runs `gc`, and saves that data again. |
| 1 operator | Runs `check`, which must never report damage. |
| 1 source under a policy | Is thinned within seconds, and has each day's first backup locked. |
| 1 held source | Makes backups that only a hold on the source keeps, through every fault. |
| 2 stewards | Turn quotas, holds on sources, credentials and policies on and off, and look at each by its listing and by what it forbids. |
| 1 source that outlives its policy | Makes backups just after the removal of a policy that would expire them. |
| 3 witnesses | Save chunks that are stored already, during each severe fault and just after it. |
| 1 credential for each role | Does its job, and asks for the others'. The administrator issues and revokes credentials, some while their clients are connected. |

One round in six, a client's network holds up to four of its calls, and delivers each up to 8 seconds late. So every kind of change has late copies.

| Flag | Does |
| --- | --- |
| `--faults N`, `--seed N` | How many faults, and which. A seed fixes the faults and the clients' choices, but not how they interleave. |
| `--only TEXT` | Deals only the faults with that in their names. |
| `--clients N`, `--machines N` | How many people, and how many machines. |
| `--no-growth` | Never adds a cell. Otherwise one fault in a run does. |
| `--routine-cleanup` | Never runs `gc` during the load, and has cleanup start by itself every second. Only then does it spare what interrupted backups wrote. |
| `--nodes N`, `--dir FOLDER` | 32 nodes make two cells a site. A folder keeps the cluster and its logs. |
| `--config FILE --for DUR` | Loads any cluster and deals no faults: cause them yourself, and mend them in time. The credential needs every role and `--source '*'`. It leaves seven-year locks, credentials, cases, a hold, a quota and, if `policy-delay` is a minute or less, a policy behind. |
| `--record FILE`, `--check FILE` | Writes the record as JSON lines; checks one again, even one that was cut short. |

| Faults | They are |
| --- | --- |
| Mild: clients should see no error | A node, a leader or an entry node killed or paused; an entry node emptied or stuttering, or killed at both sites; a node starved, or frozen again and again; two nodes of a cell killed; clocks up to ten years wrong; one or two disks emptied or rotted; one rolled back; a node replaced. |
| Severe | A site killed or paused; a cell killed; everything killed, also with a disk rolled back; leader after leader, or entry node after entry node, killed; the link cut, cut one way or flapping; most or all of a cell emptied; most of a cell restarted; a whole cell rolled back, also while the other site is down, or then put forward again; most of one rolled back while the rest run, are paused or are down; a cell and its twin started with their disks unmounted; a cell added; a cell or a site replaced, after which a surviving cell is emptied or rolled back to before that; several faults at once. |

| Check | How |
| --- | --- |
| Each backup's life | [Porcupine](https://github.com/anishathalye/porcupine) must find one order of its commit, locks, holds, erasure and expiry that explains every answer and listing at both sites. A refused request takes no part; one with an unknown outcome may act at any later time. |
| Bytes | Every restore matches what was saved, whole or of one folder, and none gives a byte after the erasure's acknowledgement. `diff` names just the files that changed. |
| Two whole copies | The link is cut as a witness's backup is acknowledged, and each site must restore it. As soon as `status` is healthy after a fault of disks, the link is cut and two nodes of each cell are killed, and each site must restore every backup that it lists as committed. That is left out while it has taken a tenth of the run. |
| Settings | Each look, then and in the end, agrees with the last change that was done, unless one has had exit 6. |
| Bad backups | None that is empty or beyond its quota is taken. `latest` is never older than the last one that was saved. |
| Space | After `gc`, no chunk of an erased backup can be found. In the end both sites hold as many chunks and bytes. |
| Time | No lock or retention ends before its length has passed on the checker's monotonic clock. |
| Redaction | A copy has a life of its own, and restores without the path. Each listing has exactly one of a backup and its copies, and never goes back. Only one request that removes a backup succeeds. |
| Cases | Once a case is closed, no backup that began earlier is seen with its file. Cases are not forgotten, reopened or closed unasked. Nothing is erased, redacted or expired under a hold on its source. |
| Policies | No backup goes before its time, nor a source's first or newest. A policy's lock holds, and in the end it has locked and expired all that it should. |
| Audit | Every erasure's receipt has both signatures, and either site gives it again in the end. The trail has each change, expiry and restore, and each refusal for a lock or a hold. A cell that loses its log may take [a restore or a refusal](../docs/promises.md#what-is-not-covered) with it, if that ran during the fault, or had waited 1.5 s for the twin just before. |
| Access | A machine can neither erase its backup nor read another's. No role does another's job. In the end both sites refuse every revoked credential, on new, open and resumed connections. A site that is alone issues a recovery credential, which restores its own source and no other. |
| The end | The cluster heals, both sites list the same, what is due has expired, `check --read-data` and `audit verify` pass, and each site answers for every backup with the other killed. No node has panicked. |

Errors during mild faults are counted as needless, and stalls are reported. Neither fails the check, since an
overloaded machine causes both. In the [simulation](simulation.md#wider-kinds-of-fault), where time is exact, such an error fails.

These promises are left to the other tests: what is read from and written to real file systems, exit 7, the `shrunk` mark, a quota's sum over several backups,
full disks, that each chunk is kept once, that dead bytes and key shards leave the disks, how soon a revocation acts, certificates' renewal, a policy's longer periods,
`audit verify --since`, the demotion of slow nodes, credentials made with `--secrets`, backups after data is lost at both sites, and the command line.
How long restores and cleanup take is for the benchmarks. A killed process keeps its unsynced writes, so power loss needs `--config` and machines of their own.
