# A commit that costs what changed

## The problem

A refset must be exactly what the tree reaches, so the gateway walked the whole tree at every commit, and every replica logged
the whole refset. For one small file changed among ten million chunk pointers, the nodes read 517 MiB.

Adding is easy: read the nodes that the parent lacks. Dropping is the hard half. A ref in a node that has gone may still be
used by a node that stayed, and nothing in the changed nodes says so.

## Options

| Option | Outcome |
| --- | --- |
| Never drop: the parent's refs plus the new ones, and a whole walk now and then | Not built. An erased backup's chunks would stay on disk for as long as its successors live. |
| Have the client say what it dropped | Not built. A faulty client could have a locked backup's chunks reclaimed. |
| A refset for each tree node, stored in the node above | Not built. It needs a new tree format, and joining them still costs the whole tree. |
| Count each ref's uses | Kept. |

Counting only between distinct nodes, as a file system would, fails on one case: a file can hold the very bytes of a tree node, so
"this ref is counted already" does not mean that its children are. The count is therefore of ways from the root. A survey adds the new
tree and subtracts the old one, level by level, and reads no node whose sum is zero. A whole survey is the same code with no old tree.

A kept leaf is not read again, but the seam beside it may be new, and a seam is what keeps a path from leading through a symlink. If
the path after a kept node is the one that followed it before, the old tree has proved that seam. If not, its last leaf is read.

The counts needed a home. A table of their own would have had to follow a backup to the twin, through a rebuild and into retirement.
But each bit of the counts picks out a subset of the refset, and a refset may already come in overlapping parts. So they are stored as
further parts, and the catalog and cleanup did not change. A tree with no copies pays two bytes.

We first took it that the difference is always the cheaper walk. It is not: a node lists about 900 chunks, so with 2% of an image's chunks
changed every node differs, and the difference reads both trees. A survey now gives the old tree up before it has read a third of it.
Such a commit costs what the client's sending of that tree did.

## The log

A commit carries a patch to the parent's encoded refset where that saves a quarter, and each replica rebuilds the whole. The twin
is sent a patch too, and the whole if it turns out not to pin the parent.

Sharing stored parts between backups would also spare the replicas that copy. It was not built: marking reads each generation's
rows in one scan, and shared rows would need counts of their own to be freed. Scattered change touches every part anyway.

## Figures

One small file changed, in copies of 100 MiB cut into 1 KiB chunks. 16 nodes on a shared 32-core machine, the median of three commits.

| Chunk pointers | Nodes' CPU before, s | After | Shards read before, MiB | After |
| --- | --- | --- | --- | --- |
| 1 million | 0.83 | 0.17 | 51 | 0.23 |
| 10 million | 3.79 | 0.18 | 517 | 0.20 |

With no copies, 60 and 600 MiB cost the nodes the same CPU within the noise, 103 and 145 KiB of reads, and 33 and 68 KiB on the link,
most of it the new nodes of the tree.

## What still follows the size

The gateway decodes, copies and encodes the whole refset, and each replica stores it whole. `go test ./internal/formats/refset -bench Commit`:

| Packs, as for | Gateway, ms | Each replica's patching, ms | Logged, bytes |
| --- | --- | --- | --- |
| 15,000: 60 GB | 16 | 0.1 | 41 |
| 150,000: 600 GB | 197 | 1.0 | 113 |

So between those two sizes a tiny change still costs the nodes several times as much. It is about a twentieth of the whole walk.
Removing it would take a survey that edits the encoded parts in place.
