# F370: After a crosswise cut, a client moved to the other cluster

Fixed in the client of 0.7.0. From format level 4 the [tiebreaker](../tiebreaker.md) leaves no second cluster for an older one to move to, and the nodes refuse a replacement by a client that claims no turn.

**Found by** a tester of the fix of [F268](F268-both-cells-zero-replaced-in-a-crosswise-cut.md) (a model), on real processes.

**How it showed.** The cut had ended, and the shared cells had gone to one cluster. `audit list` with a config of the other rewrote that config to the first. The runbook's next `list` exited 0 without a backup that the other had acknowledged, and `cat` exited 4. The next step wiped its only copies.

**Cause.** The client took up any map of a higher version, and the shared cells hand out their cluster's. Only nodes refused a rival's map. F268's tests made a new client for each read, and so missed it.

**Fix.** The client refuses a rival's map, from a node or from its cache, by the nodes' rule (`site.AreRivals`). It then asks its own cell 0 for the map, and is meant to name the two clusters if that is gone. A tester (a model) saw only "cannot reach" after the wipe.
It also requires that each map lists an ID which the other has dropped. No earlier or later map of one history does that, even if a config's addresses have been edited.
The runbook now has the operator make a new config from the secrets file, check it after listing, and stop the nodes before wiping them.

**Wrong guesses.**

| Guess | What the runs showed |
| --- | --- |
| The left cluster's `status` calls the shared cells down. The runbook said so. | `status` asks a shared cell first, and shows that cell's cluster with either config. It still does, and the runbook now uses that to tell which must stay. |
| A backup through a shared cell must be refused, since the client sends chunks to the left cell 0. | The commit checks the chunks. Of six backups of 40 MiB in a simulation, three were refused, and three restored from the cluster that stays. The refusal was taken out again. |

**Cost.** None in a single cluster. A machine of the left cluster no longer moves to the other by itself, and its backups may fail until it is enrolled anew.

**Tests.** `TestF370_AnOldClientCannotMakeASecondCluster`, `TestF370_AClientFollowsEveryReplacementButARivals` and `TestF370_AClientOfTheClusterThatWasLeftStaysWithIt`.
