# Room for repair, and room for backups

**The problem.** A healthy cell of eight was 77% full, under the 85% of the disk alert. A host of two nodes went down. The other six took over its shards until they were
full, and 41 of 52 small backups in the next minute were refused. By arithmetic this begins at 75%. The outage of one host, which the cell is built to outlast, stopped the night.

Repair was even allowed half of the headroom, which backups may not use. An earlier fix, [S43](bugs/README.md), had mended only what follows the host's return.

## Options

Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Stop repair where backups stop, at the headroom | The disks are then exactly full, and backups are still refused. |
| Begin no repair unless all of it fits | It leaves packs with no parity, although there is room for the shards that matter most. |
| Let a backup evict shards that were taken over | Space comes back only by compaction, so backups would wait for it. Redundancy would fall when the cell is busiest. |
| Size the reserve by the last night's intake | It is a guess from history, which a new cluster lacks and a first backup breaks. |
| Keep a tenth of each disk from takeovers | Chosen. Every node can judge it alone. As cleanup frees room, repair goes on, and backups always have that tenth to work in. |

**Which shards get the room.** With two nodes of eight down, 15 packs in 28 have lost two shards and 12 have lost one. Both successors of the first kind used to count
their job as urgent. Now only the first does, so 15 of the 42 lost shards give every pack a spare one. An audit also used to list the first 65,536 jobs and then sort them,
so on a real disk the urgent ones were not first. It now lists that many of each urgency.

**Where the reserve gives way.** A replaced node's successor must be able to grow as full as its predecessor was, or `node replace` would never end. So the reserve holds only while
a node that stays in the cell is down. That includes a successor which has yet to start. And if the twin has been silent for ten minutes, no backup can use the reserve, while a pack with no parity left is one disk from being lost. Such packs then get it.

A twin that answers but is itself still being refilled counts as present. That case is not handled.

**The warning.** `status` works out, for the worst host of each cell, whether the other nodes could take its shards outside their reserves. It warns while a twentieth of their space would still be left.

## Figures

| | Before | After |
| --- | --- | --- |
| Real processes, 77% full, a host down for a minute: backups saved | 11 of 52 | 54 of 54 |

Each is one run. The price is that repair stops sooner: a host of two in a cell of eight is wholly repaired up to 67% full, where it was up to 75%.
The four tests in `shapes/reserve_test.go` fail without the change.

**A failed run.** The test of the silent twin passed once and then failed. A pack's first successor was full, and the second, stepping in, still counted its job as the less urgent one, which the reserve holds back.
A node that steps in now counts all the lost shards. The tests also filled their disks with about forty packs, so that chance decided whether a node had room. They now fill them to the same level with eight times as many.

## A second reading of the tests

The tests were changed after they had failed, so someone who wrote none of them judged each change.

| Change | Verdict |
| --- | --- |
| Smaller packs | It hid a fault. With the first workload, the test of scarce room still failed in one run of two, and the other three passed in both. That was [N28a](bugs/N28a-scarce-room-misspent.md). It is fixed, and the first workload is back. |
| The same | The small backups were not recorded, so the last check restored 3 backups where it had restored 45. It restores all of them again. |
| Fill is measured by shards, without the logs | It stands for filling. It reads lower than `status` does, 70% against 74%, so the disks are if anything fuller. |
| The warning must come above 65%, where it was 70% | Loosened for no need. By the figures of `status` the warning comes at 74%, as the manual says. The bound is 70% of those again. |
| "No degraded packs", where it was "healthy" | Healthy cannot be had: a node with under 1.5 MiB free counts as full, and these disks have 4 MiB. But the change dropped too much. The test now also demands that `status` has no other problem, and that a backup is saved after the host's return. |

With the reserve and the warning switched off, all four tests with the smaller packs fail, in one run each.

## The exact rules

The thresholds in [the manual](../docs/storage.md#room-for-repair) are for disks of one size, and are shares of the space for shards, which is a disk less its [headroom](../docs/storage.md#when-a-cell-is-full).
The warning counts the log and the index as used, so it comes a little sooner. It counts two nodes of a host at most, and is worked out only while all of the cell's nodes answer.

While a node of the cell is down, the others keep a tenth of that space as a reserve for backups. They take over shards only as far as the rest allows,
starting with packs that have no parity left, and go on when cleanup frees more. `status` names the nodes that are waiting for room. The reserve does not hold back:

- a node that rebuilds its own shards, as after a disk swap;
- the moves of `node replace` and `node remove`, once every node that stays is up;
- a shard of a pack with no parity left, once the twin cell has been silent for ten minutes. That pack may be the only copy.

If every node that could repair a pack with no parity left is full, the other takeovers wait, and those nodes move shards to their cellmates to make room.

### Uneven disks

A pack needs six nodes with room, and outages and new nodes leave some disks fuller than others. So a node that is four fifths full
hands shards to cellmates with over twice its free space, and 2 MiB more. Each round moves about a sixteenth of its shards, or 4 GiB at most, and then
it compacts as for `gc --wait`. It drops its copy only once the new one is durable and logged. Nodes that share a disk trade nothing.

A pack stays where it is while one of its nodes is down, is leaving or lacks it, or cleanup is taking some of its chunks. A node with repairs to do takes no shards.
Nor does one that has lost shards in the last week, if more than two have: they may be running on the wrong disks.
Packs keep their spread over the racks. If that leaves a disk nearly full they may come to lie in fewer, but one that outlasts the loss of any rack still does.

### A full cell

A node takes no new shards once its free space is down to the headroom: a twentieth of its disk or of
what `node config --capacity` sets, and 2 GiB at most. A small disk keeps at least 64 MiB, or an eighth if that is less. With fewer than six nodes left to write to, the cell is full, and its packs go to other cells. If all are full, backups exit 5.
`status` says so. Listing, restore, erasure, redaction, repair and cleanup go on. Shards that are taken over in spite of the [reserve](../docs/storage.md#room-for-repair), or copied from the other site, may fill the headroom
up to four eighths, the new trees of redactions up to five, and repairs of a node's own copies up to six, as may packs that a full cell widens to finish its copy. `gc --wait` frees the old trees.
A site that copies from the other begins no more packs at once than it has room for, and stops at the first that does not fit. Meanwhile its full nodes
free what failed tries have left about every 20 seconds, and move shards to cellmates however little more room those have.
A file is rewritten only if its copy leaves the logs some room. If not, its dead bytes are wiped, and their space comes back later.

If another program takes the headroom too, the node deletes the file `ballast` in its data folder (a hundredth
of the disk, and 128 MiB at most), logs an error, and goes on in that space. It makes the file again once
there is room. A node that has used up even that stops. The nodes of `dev up` keep no ballast.
