# M5: one laptop's rehearsal cleared the failed rehearsal of all servers

Fixed at format level 4. 0.7.0 has it.

**Found by** a tester (a model) who tried the product as a buyer.

**How it showed.** A rehearsal of 201 servers failed. The help desk rehearsed one laptop, the dashboard turned green, and the alert ended.

**Cause.** Each site kept only its last result.

**Fix.** A result carries the site's earlier failures that it does not replace. It replaces one if its plan has the same name, and at least half as many sources as that one could read.
If two results race, the log works the list out again for the second. Of more than 16 earlier failures, the smallest gives way.

| Other option | Why not |
| --- | --- |
| Any rehearsal that is as large clears it | 500 laptops would clear the servers. |
| Only one of the same sources clears it | A plan that is mended by dropping a retired server could never clear it. |
| The plan's name alone | Two people may both call a file `plan.yaml`. |
| Failures expire | The page would turn green with nothing mended. |

**What remains.** A plan that is given up keeps its failure until its successor is rehearsed once under the old name.

**Tests.** `TestM5_OnlyItsOwnPlanUndoesAFailedRehearsal` and `TestM5_AFailedRehearsalIsShownBesideALaterPass`.
