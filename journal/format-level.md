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

Clients before 0.5.0 sent commits without tickets, and those up to 0.3.0 made handshakes that were not post-quantum. Both are now refused at the hello, and the code that let them in is gone.

A node of 0.5.0 cannot be told from a client of 0.5.0 at the hello: see [N24](bugs/N24-mixed-releases.md).

### What 0.8.0 still does for programs before 0.7.0

The aim was to delete all of it. The rule that came out: **a store below level 3 opens by a full stop and `upgrade finish`, and until then nodes write what its level allows, or refuse.** No node acts above the map's level, so nodes of 0.7.0 may be in the cluster at any level.

| Code | Outcome | Why |
| --- | --- | --- |
| Serving clients of 0.5.0, and the quotas in the map for them | Deleted | They get a goodbye that says to upgrade. |
| The name `lockvault/4` | Stays | Without it the handshake ends in an alert, which can carry no advice. Such a client must get no ticket either: a resumed session names no protocol, and would let it in. |
| The S3 endpoint's stand-ins for the log | Deleted | Buckets are read-only below level 3. Two steps stay, which finish a version that 0.6.0 stored before it crashed. |
| Clients of 0.6.0 | Their backups of files are refused at level 4 | See below. |
| `loweredTo` | Stays | It was taken for 0.6.0's. But a replaced node of 0.7.0 needs it too, to hear from a cluster at level 4 that it must destroy its erased keys. |
| `isVague` | Stays | Clients of 0.6.0 still commit at level 3, and without it a backup of theirs could stand in for one that has more. |
| The other checks of level 3 | Stay | See below. |

**A client of 0.6.0 cannot be told from one of 0.7.0 at the door.** Their handshakes and frames are the same, and no request names a release. Only the manifest of a backup of files differs, so the refusal comes at the commit, after the upload. Its restores, streams, images and other commands still work, and so [F303](bugs/F303-split-source-fails-its-first-backup.md) stays open.

A later client writes that same manifest while its map is below level 3. So an upload that began below that level is spared, and a small backup is first sent round to an upload, whose start brings the new map. If a client has so old a map and also fails to fetch the new one, it is wrongly refused once. Refusing as *stale* would have closed that gap, but a client of 0.6.0 would then read its whole machine three times a night.

**Treating a lower level as 3 was considered, and not built.** It would remove about 60 conditions of a line or two each. These are the costs, from reading:

- A new node's frames would say 3, so the first host that is upgraded by mistake would stop every node of 0.6.0. Preventing that takes a new check before a node starts.
- Beside nodes of 0.7.0 at level 2, two levels would be in use for days, where today that lasts a moment.
- Seven tests get records of the old form by running at level 2, among them a third of the drawn histories of jobs. They would need forged records in place of those that the real code writes.

## Tests

`TestTheLevelRisesOnlyOnceEveryNodeKnowsItAndThenForGood` runs whole nodes, and puts the old release on a stamped folder and on an empty one. `TestAClusterIsUpgradedHostByHostUnderLoad` does it with real programs. The old release there is this source, linked to know only level 1. `TestWidePacksAreWrittenOnlyOnceTheUpgradeIsFinished` does the same in cells of twelve, where level 2 brings [wide packs](wide-packs.md): there is none while the releases are mixed, nor once all nodes are new, and there are some after `upgrade finish`. The stand-in still has the code that reads them, so the test shows this by the count and not by a failure to read.

## The upgrade to 0.8.0 with released programs

[`trials/upgrade.py`](trials/upgrade.py) ran once in each mode, with 16 nodes and all clients on four cores. No client repeats a request.

| From | Steps | Result |
| --- | --- | --- |
| 0.7.0 | Each node is killed and upgraded in turn, one goes back and forward again, and then come the endpoints, the agent and `upgrade finish`. Three clients, an S3 writer and an agent work throughout, and one client stays on 0.7.0. | None of 776 backups and 256 puts failed, and all were whole at both sites. The slowest backup took 0.5 s. |
| 0.6.0 | A full stop, and `upgrade finish`. | 18 backups and 18 objects were whole at both sites, and the locks held. The client of 0.6.0 exited 1, and was told to upgrade. |

An endpoint is drained before its restart, and the agent is restarted between its runs. In a store of 0.5.0 that had been upgraded, a client of 0.7.0 with that store's first map and no cache saved its backups, and one of 0.5.0 was told to upgrade each time.

The five reproducers that start 0.3.0 or 0.5.0 all still pass. That of [N24](bugs/N24-mixed-releases.md) is meant for clients up to 0.4.0. Given one of 0.5.0 it fails, since it accepts only exits 0 and 5, and that client now exits 1 on purpose.
