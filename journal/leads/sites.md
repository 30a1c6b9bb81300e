# Leads on sites, disks, repair and status

| Lead | Verdict | Test, bug or reason |
| --- | --- | --- |
| With disks from before a `node replace`, a key was called lost. | Shown, and fixed. | [F160](../bugs/F160-old-disks-could-not-open-a-rewrapped-key.md) |
| `accept-old --afresh` of cell 0 drops cases, S3 keys and jobs, and speaks only of backups. | At level 3, S3 keys and revocations stay. The cases were on the lost disks alone, and it now says so. | `TestR16_ACellZeroThatStartsAfreshKeepsS3KeysAndRevocations`, [F164](../bugs/F164-status-gave-wrong-advice.md) |
| With four disks emptied at both sites, `status` advises waiting. | Shown, and fixed. | F164 |
| `CleanupStalled` may never fire at a site that restarted alone. | Shown, and fixed. | F164 |
| `status` says both that restores go on and that some cannot. | Fixed. | F164 |
| `--force-from-survivors` is not audited, and `noteLostAlone` settles for any answers. | Shown, and fixed. | [F163](../bugs/F163-forced-start-and-late-loss-were-not-audited.md) |
| `takeUpKeptHolds` settles for three answers. | Shown, and fixed. | [F182](../bugs/F182-lost-hold-on-silent-nodes.md) |
| `accept-mounts` or a new `data_dir` leaves key shards behind. | True. It is the known limit on copies of key folders, and is now said. | [F167](../bugs/F167-moved-data-folder-keeps-key-shards.md) |
| A cell that 0.6.0 filled with narrowed packs may not finish its refill. | Shown, and fixed. | [F171](../bugs/F171-refill-that-filled-up-before-the-upgrade.md) |
| `cell replace` of cell 0 was accepted both ways in a cut. | Shown, and fixed. | [F24](../bugs/F24-working-site-replaced-in-a-cut.md) |
| The nodes that take a mark need not be asked, and a missing mark counts as a witness. | Fixed. | V4, [F162](../bugs/F162-blank-twin-vouched-for-too-few-marks.md) |
| `CellSilent` does not fire when a whole site is silent. | No harm. | `OtherSiteUnreachable` does, and is as critical. |
| Y4: a stopped node left a store open. | Not settled. | `keys+park` 19679 passed twice, and so did 39 seeds around it, but a seed does not replay exactly. |
| Y12: a client that knew only replaced nodes got an error. | A limit. | It has no address that leads to the cluster. The runbook says to use idle configs after a replacement. |
| Y15: `cell replace` exited 1 while the twin was cut in two. | As documented. | The survivor cannot tell nodes that are cut off from dead ones, so it cannot promise that a repeat will pass. Nothing is changed. |
| Y19: `gc` exited 5 with no leader. | Not settled. | That build's demotion of starved nodes is gone. The run needs separate machines. |
| N71: a running site was called behind. | Not settled. | The interleaving was not forced. It refuses, and gives no wrong answer. |
| D74: after a start, a mark may not cover the last commit. | Shown, and fixed. | [D74](../bugs/D74-power-takes-the-last-marks.md) |
| N9: five emptied disks forget a held-back backup. | A limit. | The other site had destroyed its key, so that was the only copy. The runbook says so. |
| N1: a node with neither data nor state folder starts as new. | A limit. | Neither it nor its cell can tell that from a host that was installed anew, which must rejoin by itself. |
| `failures_tolerated` may be inexact with three or four of twelve down. | No harm, by reading. | 0 with three down and -1 with four is what seven voters allow at worst. Wide packs also have two parity shards, and `shortfall` counts the silent nodes among all ten of their holders. |
| A site at 73% had recoded no pack 70 s after its nodes returned. | Not settled. | The week's wait after swapped disks would explain it. Only space is at stake. |
| One node reported 600 MB of memory. | Not settled. | It was not profiled. |
| `site replace` takes a node that is silent for 500 ms to lack no key. | Shown, and fixed. | [F260](../bugs/F260-unheard-node-vouched-for-keys.md) |
| Old disks that were copied while an `accept-old` stood need no marks from silent nodes. | Shown, and fixed. | [F261](../bugs/F261-old-accept-old-stood-in-for-marks.md) |
| `ConfirmLost` ignores revocations that the old site took alone. | Shown, and fixed. | [F262](../bugs/F262-replacement-undid-a-lone-revocation.md) |
| On a slow network, the reading before a replacement timed out, and advised `--accept-loss`. | Shown, and fixed. | [F263](../bugs/F263-slow-reading-advised-accept-loss.md) |
| With five of twelve nodes down, a repeat of `--once` exits 5 while `status` is writable. | As documented, by reading. | A repeat needs the earlier backup to be readable at both sites (R22), and three of its holders may be among the five. `writable` is about new backups, and `status` says that data is at risk. |
| After a restart, an erasure may come before the first look for a second cluster. | Shown, and fixed. | [F264](../bugs/F264-erasure-before-the-first-look-for-a-rival.md) |
| `status` points to `--afresh` with six of twelve up, does not name `--lend`, and advises a plain `shred`. | Fixed. | [F265](../bugs/F265-status-pointed-to-a-fresh-start.md) |
| Beside a blank twin, `cat` exited 5 with seven of twelve nodes up. | As documented, by reading. | With five down, a pack or key can lack three shards, and the twin has none to give. |
| The row of the wrong-disks test in which old wraps open the key failed 3 times in 10. | The test's premise was wrong. | Its five nodes had only three shards in those runs. [F160](../bugs/F160-old-disks-could-not-open-a-rewrapped-key.md) |
| With three or more cells, a crosswise cut may leave some with each of the two cells 0. | Not settled. | By reading, only if a side changes its nodes again in the cut, and just some cells hear of it. [F268](../bugs/F268-both-cells-zero-replaced-in-a-crosswise-cut.md) was run with two. |

## Left by the last testers of 0.7.0

Testers and developers (models) noted these, and none is settled.

- A listing takes 5 s or more while a site lacks some backups and its twin is down.
- With three or more cells, the shared cells may not all go to one cluster after a crosswise cut. Whether cleanup then sweeps the other's chunks was not tried.
- After a heal and a second cut between two clusters, a client once tried the other cluster's nodes and exited 5.
- By reading, a grant by a node of 0.6.0 keeps the request's run time, so the approval could lapse early.
- A repeated lone hold on sources replaces the first one's listed reason.
- `recover --only` after a failed whole plan takes a newer backup than the first try chose.
- Beside a quick job, 54 backups were left under `--keep-all 1s`, against 5 without it. The rule for shrunk backups may explain that.
- After a plain backup, a snapshot's backup counted four lacked mounts as seven paths.
