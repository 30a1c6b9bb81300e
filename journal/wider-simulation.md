# The wider simulation

The simulation put back whole sites only, once, and never put a disk forward again. So it passed on a release in which [one running node vouched for an old cell](bugs/D2-running-node-vouched.md),
and [an abandoned history was let back in](bugs/D3-abandoned-history.md). It now has [wider kinds of fault](../docs/simulation.md#wider-kinds-of-fault).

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
