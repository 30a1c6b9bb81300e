# The wider simulation

The simulation put back whole sites only, once, and never put a disk forward again. So it passed on a release in which [one running node vouched for an old cell](bugs/D2-running-node-vouched.md),
and [an abandoned history was let back in](bugs/D3-abandoned-history.md). It now has [wider kinds of fault](simulation.md#wider-kinds-of-fault).

On the code before those fixes, 170 seeds of `some` broke a promise 17 times. In most a node never rejoined (D3). In seed 71 a cell with a paused node never compared itself, and lacked a committed backup (D2).

On 45713c4 itself, with only the faults added, 19 of 40 seeds of `forward` and `some` failed. In four a node never rejoined (D3). In `forward` 20 a cell with a paused node listed an expired backup (D2).
Eight left goroutines blocked, and the other six were not traced. D1 was seen only on later code, before its fix. `bench history` on 45713c4 never healed after its first disks that were put forward.

## That the new checks can fail

Each fix was switched off in a build of its own.

| Without | Seeds | Failed |
| --- | --- | --- |
| A commit's word from every cell (S3) | 20 of `short` and `some` | 3 |
| The confirming and spreading of the map (P1) | 10 of `cuts` | 7 |
| Tickets (L1) | 10 of `cuts` | None, which is why there is a kind `late` |
| Tickets (L1) | 8 of `late` | 6 |

## Totals

The aim was 10,000 seeds and 1,000 faults on real processes, all on the fixed code. It was not reached: a seed takes 4 to 10 s of a core, and a fault 15 s of three.
The code changed between the runs, and only the last row has nearly all the fixes.

| At or just before | Seeds | Failed |
| --- | --- | --- |
| 0570a5d | 600 | 1 |
| While the checks of settings and whole copies were written | 310 | 11 |
| 89583ae | 840 | 2 |
| a64773c | 329 | 1 |
| a88978d | 130 | 2 |
| b52d7f1 | 192 | 0 |
| 3101437 | 120 | 0 |
| 1a3b25b to 4c08985 | 1,800 | 1 |
| 4924f8b to cabe5f8 | 700 | 0 |
| db94f1f | 300 | 1 |
| ee2ff73 | 250 | 0 |
| f054d94 | 300 | 0 |
| 5372a7a | 500 | 0 |
| e155925 | 500 | 0 |
| 358a660 | 500 | 14 |
| eef30d1 | 500 | 7 |
| e39d5f6 and 4c85c3c | 280 | 1 |
| 8fc5262 | 500 | 1 |
| 9d3fa65 | 500 | 0 |
| 21f2282 | 500 | 1 |
| 7f86cf2 | 500 | 0 |
| All | 10,151 | 43 |

## Seeds that failed

| Seeds | Cause |
| --- | --- |
| `forward` 4, 20, 160 | A group's commit came back with old disks after the twin had decided its abort, and was taken for decided: [D1](bugs/D1-decision-by-number.md), before its fix. |
| `forward` 72, 128, `turns` 259 | A goroutine that read the state of a node which had stopped was blocked for ever. Now that a process outlives a node, that would keep the old node's memory. It ends after 5 s. |
| `forward` 0 | The watcher's mistake. It let a twin on old disks lack the key of a commit that the home has yet to confirm, but not that of a redacted copy, which the home files only then. |
| `forward` 184 | The rig's mistake. It never restarted a node that had crashed just before the others were put back. |
| `forward` 0, again | [D26](bugs/D26-redacted-copy-key-at-one-site.md). |
| `forward` 182, 1088 | The rig's mistake. A node had started just before the others were put back, and a late proof from the earlier era undid the newer, so it never counted as rejoined. |
| `keys` 241, `forward` 20, and ten from 2008 to 2351 | The twin had begun to list an undecided commit as `unconfirmed`, and the checker's model did not yet allow that. |
| `replace` 2264, `turns` 2378 | A hold on a source took effect, its cell lost its log, and the client's repeat was refused for its own hold. That was fixed with the tickets. |
| `reshape` 291 | It ran into the limit on real time. Another seed and a script stood still for the same 110 s, so the machine had most likely stalled. |
| `forward` 10551, 20064 | [D29](bugs/D29-two-tries-of-one-removal.md). |
| `short` 188043 | [L29](bugs/L29-misspelt-release-exits-0.md). |
| `cuts` 192007, `late` 193002 | [A24](bugs/A24-revoke-exits-4-after-late-issue.md). |
| `mild` 6, 11, 16, 26, 20010, 20080, 20122 | The checker's mistake. It counted the errors of clients that it had interrupted itself. |
| `cuts` 10 | The checker's mistake. It wanted an entry in the trail for a hold that stood already. |
| `alone` 168 | The watcher's mistake. One node kept a shard of an upload that no log has heard of, as R14 now has it do. |
| `alone` 20104 | A new check was too strict. A restore that is running when the twin removes its backup exits 4, and must, so that it leaves nothing. |
| `forward` 188050 | The checker's mistake. It let a twin that then lost its log omit a backup whose erasure was done or unknown, but not one that was refused in the end. |
| `some` 300002, `keys` 306141 | [The watcher's mistake](simulation.md), by the traces. It asked whether the twin had heard of a backup, and not of the group that opened its secret. |
| `forward` 190099 | The watcher's mistake. Old disks had a chunk as reclaimed, and the site fetched it again 0.6 s later, before it called itself whole. |
| Nineteen from 323028 to 324468 | They ran into the limit on real time, at idle priority on a busy machine. At normal priority each passed within 23 s. |
| `alone` 323358 | [D74](bugs/D74-power-takes-the-last-marks.md), which is partly open. |
| `mild` 324441 | [S48](bugs/S48-cleanup-before-the-join.md). |
| `forward` 325250 | [D78](bugs/D78-copys-key-was-not-revealed.md). |
| `forward` 7137 | The watcher's mistake, by the trace. A twin on old disks was given a redaction's upload again, and its pack 22 ms later, before the decision. The watcher looked in between. It has been [mended](#two-mends-of-the-rig). |
| `reshape` 327454 | The rig's mistake, by the trace. It took three nodes of a cell away for good within 2.7 s, one more than a site outlasts. The key came back from the twin 5 s later. The rig has been [mended](#two-mends-of-the-rig). |

`forward` 20 and 182 passed twice more at a64773c.

## Parking under every kind

Only `away` had clients that park. Each other kind but `mild` now has a variant that begins with a cut and parks throughout. All 65 seeds passed with a cut of up to 6 s, but they parked only 74 backups.
With up to 12 s, all 52 passed. They parked 248 backups and took 63 holds alone, and 10 of those backups were lost with their site's disks, as the manual allows. `mild` now fails if a backup takes over 2 s: all 26 seeds passed.

## Two mends of the rig

**`reshape` 327454** failed 5 times of 5. Before the rig destroys a third node of a cell, it now waits until the cluster has dismissed one of the first two, while the other faults go on.
The same nodes are still destroyed, and no check has changed. A cluster that dismisses none within three minutes fails the seed. The seed then passed 8 times of 8, and so did 48 new ones of `reshape`, `regrow` and `replace`.

**`forward` 7137.** The watcher demanded the packs of every open upload's checkpoints. It now has one exception: the copy of an undecided redaction, at a twin that has been on old disks and has compared itself since the intent.
Each of its packs is demanded from when it is first seen there with the copy's slots, and all of them once the twin lists the copy.

That seed no longer reaches this state, and nor did 176 others with redactions and fetches slowed down. A build that also waited 5 s before giving the copy again did, on `forward` 7149 and 7153.
There the old watcher failed 4 runs of 15. The new one passed 30 of 30, and used its exception in 17.
The first mend still failed there: it looked for the redaction in the twin's record of the upload, which does not name it. If the home cannot be seen at that look, the watcher makes no exception.

## On real processes

Most runs had 4 people and 2 machines, since they had two or three cores.

| At or just before | Nodes | Cleanup | Faults | Outcome |
| --- | --- | --- | --- | --- |
| 89583ae | 16, then 32 | `gc` | 40 | Two alarms. A jam that never let up hung a large backup. A home exited 4 on its twin's word of an unsettled removal, which is D36. |
| 89583ae | 16 | `gc` | 6 | Passed. |
| 89583ae | 16 | `gc` | 6 | The checker's mistake. Its last demand waited for a backup whose home it had killed in mid-expiry. |
| a64773c | 16 | Routine | 14 | Passed. |
| a64773c | 32 | Routine | 5 | The checker's mistake. A client that was tied to one site knew only replaced and dead nodes there. |
| a64773c | 32 | `gc` | 12 | Passed. |
| a88978d | 32 | Routine | 12 | The checker's mistake, made in mending `forward` 188050. The same record passes at 2dc4f80. |
| a88978d | 16 | `gc` | 20 forks | Passed. |
| 3101437 | 16 | `gc` | 6 | Passed. |
| 3101437 | 32 | Routine | 12 | Passed. |
| e155925 | 16 | `gc` | 40 | Passed, with 24 people and 8 machines. |
| 8fc5262 | 32 | Routine | 80 | Passed. |
| 8fc5262 | 16 | `gc` | 80 | Passed, with 2 needless errors on a busy machine, which were not traced. |
| 8fc5262 | 16 | Routine | 80 | Passed. |
| 7057a06 | 32 | `gc` | 80 | Passed. |

That is 493 faults. The waits of 100 s for health after old disks were [S22](bugs/S22-pooling-slot-by-slot.md).
The short history test once ran for over three minutes on two cores, and failed. Its record was not kept: it had either the hang of the third row, or too many restores of every backup. Those are now limited.

## Allowances that are left

| The checker lets | Why |
| --- | --- |
| An `unconfirmed` copy vanish with its twin's log, and its original return | [L11](bugs/L11-redaction-splits-listings.md). The product needs the home to restart too, which the record does not show. |
| A commit that a home listed alone vanish with its log | [L12](bugs/L12-uncommitted-backup-listed.md) shows that no product can avoid it. |
| A restore or a refusal be missing from the trail, amid other faults | [X4](bugs/X4-trail-of-cut-off-site.md) shows the same. |
| Errors and stalls under mild faults pass, on real processes | An overloaded machine causes them. In simulated time the kind `mild` allows no error, and `TestAFailedNodeStallsBackupsTwoSecondsAtMost` no longer stall. |

A twin may no longer omit a backup and list it again: [L32](bugs/L32-twin-omits-unsettled-removal.md).

## The short history's limit

With the new demands, the short history test took 89 to 132 s when it had two or three cores to itself. Beside the rest of the suite on two cores it was killed after three minutes, the limit for any one command, while its nodes were still getting on.
That limit is meant to catch hangs, and here it timed a whole run. In the suite the run now has only `go test`'s limit, and the test demands that no call or wait in its record took three minutes, nor all its waits for health together.
A review found that this alone would pass some stalls that failed before. So CI also runs the test by itself, with the three minutes for all of it. Its faults, seed and load are the same.

## The release

Seeds 13003 to 23986 were dealt in turn over all kinds, with and without parking: 10,984 seeds, of which **36 failed**. A trial of three seeds before them failed once, in 13002.
They parked over 29,000 backups and took over 7,000 holds alone, and about 2,150 began with several catalog cells. A seed costs 6.4 s of a core. The profile is flat, and a profile-guided build gained nothing.

The code changed meanwhile. The last 3,098 seeds ran on the release's code, and eight of those failed. They ran at idle priority, so the limit on real time was 30 minutes and not two. None used over 62 s of a core.

Two excuses were narrowed first. A lone hold could be gone if either site had lost its disks, which hid N77. And any old disk, or an unmounted cell, excused a lost parked backup.
Now only more than two disks of a cell do, at the site that took it, since `status` was last healthy.

| Seeds | The product's |
| --- | --- |
| 13002, 13106, 13292, 14782, 15061, 15398, 15709, 15927, 15960, 16452 | [N75](bugs/N75-hold-on-a-stuck-parked-backup.md), fixed. The rig had also lacked an officer to erase damaged parked backups. |
| `some+park` 13104 | [N76](bugs/N76-closed-secret-opens-again.md), fixed. |
| `replace+park` 14538 | [N77](bugs/N77-hold-ended-on-the-twins-word.md), fixed. An acknowledged hold was lost. |
| 15866, 19555, 20081 | N79, fixed in c5365257. A batch whose reader was ended as its node stopped never woke its callers. |
| `keys+park` 19679 | A stopped node left a store open. It was before that fix, and may have a like cause, but a crash leaves no trace to show it. |
| `turns+park` 18192, `some+park` 23644 | N77a. A parked backup's answer was lost, an officer erased it as damaged, and the client's repeat was told that it was saved. Its tombstone looks like that of a committed backup. |
| `forward+park` 21445 | N77b, open. The release of a hold on a source took effect at both sites. The first went on old disks 0.4 s later, and the repeat was told that there was no such hold. Why the request was not recognised was not found. |
| `forward` 18950, `forward+park` 21011, `turns+park` 23183 | N77c, open. Three disks of a cell were lost between the storing of a key and the commit, which went ahead. That site had the key back from its twin 0.35 to 2.6 s later. |
| `forward` 19818 | Shards of a member that was never committed stayed, after its home had lost the log with the group's abort. No data depends on them. Why the twin logged no end for that group was not found. |

| Seeds | The rig's, or undecided |
| --- | --- |
| `short` 13274 | It demanded a restore of a cell that had three nodes off and a fourth restarted. One now comes back after 30 s. |
| `forward+park` 15865 | `check` rightly named two parked backups that had lost their disks. |
| `mild` 13983, 16091, 21454 | Stalls of 2.06, 2.33 and 4.57 s. The rig drew a new first member for each call, and had no pings by which to give up on a paused node. It now does as the product does. For 21454 that cause is an inference. |
| `mild` 18819, 19625, 20679, 22663, 22942, 23810 | **Undecided:** stalls of 2.01 to 2.37 s, in 6 of about 350 such seeds. In the five that were read, a backup seems to have waited a second for one paused node at each of two steps. Real nodes pass on their suspicions and the rig's do not, so the product may do better. The limit stays, and such seeds still fail. |
| `away` 18214 | The watcher demanded a parked backup's chunk that the twin had condemned and not yet claimed. It was copied again before the commit. |
| `turns+park` 18967 | The watcher took a logged refusal for knowledge of an upload that had been lost with its log. |
| `forward+park` 19957 | The watcher demanded a pack of an unfinished redaction at a twin that had twice lost its disks. That upload was aborted. It is like 7137, and is not mended. |

Sixteen of these seeds were run once more after their fixes, and passed. Since a seed does not replay exactly, the fixes' own tests are the better evidence.
Nobody else has read the mends for 21454, 18214 and 18967.

## After the fixes to keys and marks

The three seeds that showed N77c passed three times each, and `forward` still runs in every `go test`. 292 further seeds, dealt over all kinds with and without parking, broke no promise.
Of those, 208 were between 600000 and 600373, and 84 from 610000 ran after the fixes F260 to F267.
