# D53: Formats changed their meaning and kept their versions

Fixed. The first build of 0.5.0 (e88158f) and this one refuse each other's nodes, it refuses this one's folders, and its logs replay to the same bytes.

Found by a developer who read every change of format.

**How it showed.** In the code, and then in a test that replays that build's logs.

| What | Effect |
| --- | --- |
| The nodes' protocol was still `lockvault/3` | Nodes of both builds made one cell, and applied one log in two ways. |
| The cached map and the log's segments were still version 2 | The earlier build opened an upgraded folder, and passed over the new fields. |
| The catalog's old commands wrote more: a removal's row, a source's lapse, and the end of a doubt | An upgrade finds each replica at another point of its log. Those that replayed more ended in another state, so one node could list what another did not. |
| A deposit was stored under the program's version, not its command's | Replicas differed in that byte. |
| The high-water mark's checksum moved with each version | An earlier release, started on old disks, took the mark for a rotten one and set it to 0. Nothing then showed that those disks were old. |

**Cause.** New fields were taken to need no version, since protocol buffers pass over them. But some fixes changed what an old command does, with no new field.

**Fix.** The protocol is `lockvault/4`. The cached map and the segments are version 3, the catalog's commands 4, and those of the registry and the pack directory 3. A command of an earlier version writes
what it always did. A mark has a checksum wherever an earlier release looks for one, so that release sees a version that it does not know and leaves the file alone.

**Tests.** `TestCommandsOfVersionThreeWriteWhatTheyAlwaysDid` replays 226 logs that the earlier build wrote, and compares the state after every command. It fails without each of the three guards.
`TestOnlyThisReleaseAndClientsOfTheLastGetThroughTheHandshake`, `TestEarlierReleasesRefuseAFolderFromItsFirstStart` and `TestR16_NoReleaseTakesALaterOnesMarkForARottenOne` cover the rest.

**Attacked.** The state machines of both builds ran side by side through some of the earlier one's whole-node tests: in 20,972 commands, to all machines but the rehearsal's, they wrote the same bytes.
A loaded cluster of the earlier build was killed with changes under way, once just after a cut, and started with this one. Both sites then had every acknowledged backup, lock, hold, case and erasure.
All three earlier programs refused a node's folder and changed no file, and an earlier node on its own folder did not join.

**Cost.** A removal that was in doubt at the upgrade has no row at the twin, and a source whose last backup expired before it is not missed. The mark is 8 bytes longer.
An earlier release on disks from before the upgrade runs without a mark, and `status` says so.
