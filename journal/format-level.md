# The format level

**Problem.** Up to 0.5.0, nodes had to run exactly the same protocol, so an upgrade stopped 1,000 hosts at once and could not be undone. Two traps were silent: a node dropped the fields of a client's request that it did not know, and a replica refused a catalog operation that it did not know, while newer replicas applied it.

**What must hold.** Nothing written at level N may reach a program that knows only N-1: not from its disk, its log, a snapshot, a twin's records or a shard.

## Options

| Design | Verdict |
| --- | --- |
| Only a level in the map, checked at the start | A node can go back between the check of all nodes and the raise. It then gets new entries before it gets the map. |
| A level on each log entry and each call | Every writer must state the right one, and shards, snapshots and replies each need their own. One that is forgotten is silent. |
| Two rounds: stamp every node, then raise the map | Sound while disks stay. A node on an empty disk has no stamp, and neither has the one that it then passes the log to. |
| The level travels like a logical clock | Chosen. |

Each frame between nodes has a spare byte. It now holds the level that the sender's folder is stamped with, and a receiver stamps its own folder before it reads the frame. Data of level N is first made by a stamped node, and can leave it only in a frame that says N. So by induction it lies only in stamped folders, whatever path it took. No writer has to say anything.

- The stamp is an empty file, so a full disk can take it.
- The map still holds the level at which nodes write. That makes `upgrade finish` an ordinary change to the map, with its ticket and audit entry, so a late copy of a refused request cannot raise the level.
- `upgrade finish` wants an answer from every node. That is for the operator's sake, not for safety: a node that is left behind stops when it hears the new level.
- A client's frames carry no level. Its request says what it needs by its fields, and a node that does not know one refuses the request. Nodes are upgraded first, so this costs only a client that ran ahead.
- Checking every nested field of each log command would take a walk by reflection on all 16 replicas. Only the top level is checked, which is where operations are.

**Cost.** One atomic load for each frame at each end, and one for the top level of each command. It was not timed alone.

## Old programs

Clients before 0.5.0 sent commits without tickets, and those up to 0.3.0 made handshakes that were not post-quantum. Both are now refused at the hello, and the code that let them in is gone. A client of 0.5.0 needs only its protocol's name in one list.

A node of 0.5.0 cannot be told from a client of 0.5.0 at the hello: see [N24](bugs/N24-mixed-releases.md).

## Tests

`TestTheLevelRisesOnlyOnceEveryNodeKnowsItAndThenForGood` runs whole nodes, and puts the old release on a stamped folder and on an empty one. `TestAClusterIsUpgradedHostByHostUnderLoad` does it with real programs. The old release there is this source, linked to know only level 1. `TestWidePacksAreWrittenOnlyOnceTheUpgradeIsFinished` does the same in cells of twelve, where level 2 brings [wide packs](wide-packs.md): there is none while the releases are mixed, nor once all nodes are new, and there are some after `upgrade finish`. The stand-in still has the code that reads them, so the test shows this by the count and not by a failure to read.
