# F268: Both cells 0 can be replaced in a crosswise cut

Fixed by the [tiebreaker](../tiebreaker.md), from format level 4, which gives the turn to one side only. The rest of this page holds if a side overrides it with `--without-tiebreaker`, and at level 3.

**Found by** the developer of that fix (a model). Another developer (a model) showed the losses in a simulation.

**How it showed.** The second site's cell 0 is cut off from its twin and from the rest of its own site, while each cell 0 still reaches a half of every other cell. Each then accepts the other's replacement, and both acknowledge backups. After the cut the other cells merge the two maps, and go by one cell 0. A hold on a source, placed and repeated at the other, then did one of two things, in each of six runs:

- It retired that cluster's surviving cell 0, whose nodes said to wipe their disks. Its new backups no longer restored there.
- If that cluster had added a node, it took the shared cells away from the first, whose newer backups may have chunks in them.

**Cause.** A repeated hold trades maps with every cell, and a cell 0 took up a map that retired it even though it had itself replaced that map's makers. And both clusters had given the same IDs to their new nodes, so the shared cells took one's nodes for the other's.

**Fix.** A node of cell 0 refuses a map if each of the two has given up the cell 0 that the other kept (`site.AreRivals`). Every node refuses a caller whose ID its map lists at the other site (`roll.isNamesake`). So both clusters run on, and each restores what it acknowledged in the cut, to a client that stays with it (F370). At format level 3 `status` says so. It asks a shared cell first, so with either config it shows the cluster that those serve. The [runbook](../../docs/runbook.md#two-clusters) says which must stay.

**Why both are still accepted.** Each side of this cut sees just what it would see if east's cell 0 and west's cell 1, or the other two, were really lost. A rule that refuses one refuses the other.
One was tried: both sides had to reach most of the second site's other cells. A tester (a model) found that cells which were lost crosswise could then be replaced in no order without `--accept-loss`, and it was undone. `TestR8_CellsThatAreLostCrosswiseCanBeReplaced` keeps that case working.

**Wrong guesses.**

| Guess | What the simulation showed |
| --- | --- |
| The merge itself retires one side. | The shared cells stop calling it, so it does not hear. It had run on for ten minutes in three runs of three. |
| The left side's cleanup sweeps the other's chunks from the shared cells. | No backup was harmed in seven runs. A cell fetches marks from the cell 0 of its own map. |
| A cell can work for one side in the cut, and go to the other afterwards. | The other's replacement is refused, in twelve runs of twelve: it needs an answer from a half of every cell. `--accept-loss` overrides that. |

**The limit of the flag.** A tester of the fix (a model) had the left cluster take the shared cells in three runs of four. It added nodes and repeated a hold, from a machine that could not reach those cells. By reading, IDs past the other's next one are no namesakes. Whether cleanup then sweeps the other's chunks was not tried. It did sweep them, which is [KE3](KE3-rival-cluster-sweeps-the-shared-cell.md).

**Cost.** None in a single cluster. The side that the shared cells have left cannot restore older backups that have chunks there. The other side has those.

**Tests.** `TestF268_InACrosswiseCutOnlyOneCellZeroIsReplaced`, and with the flag `TestR8_ACellZeroIsNotRetiredByTheMapOfOneThatItHasReplaced` and `TestR8_ASecondClusterCannotTakeAwayTheCellsThatBothList`.
