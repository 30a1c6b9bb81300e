# A2: A small tree took gigabytes of a node's memory at commit

Fixed. A survey now holds one inner node a level and the leaves that it is reading, and refuses a made-up ref before it keeps one.

**Who found it.** The review of 0.4.0.

## How it showed

A tree of 197 KiB, whose inner nodes shared their children, took a node from 51 MiB to 4.4 GB before it was refused. One with its paths
in order and no real leaves took 2.3 GB.

## Cause

The survey listed a whole level before it read any of it, and checked order only at the end. There were more ways to the same end:
a path of 64 KiB kept for every leaf, 512 bytes for each made-up pack, a record for each length given to one node of extents, 72 bytes for each
hole of two, and pointers that understate their size.

## Fix

- `tree/walk.go` goes through the new tree and its parent's together, depth first, and checks order as it enters each node. Leaves are still read in parallel.
- The gateway vets each pack and each node of extents when the tree first names it. One ref has one key and one length.
- A node has at most 65,536 extents. More do not fit as pointers, and the builder writes under 5,000.
- A node surveys four trees of one credential at a time. Others do not wait for those.

## Tests

`TestR2_ASurveyTakesLittleMemoryWhateverATreeSays` has seven shapes. The two first cases are in `e2e/storage/overlapping_tree_linux_test.go`,
where the peak now rises by 0 and 4 MiB.

## Cost

Inner nodes, about one in 500, are read one at a time. A credential that commits many large backups at one node has them surveyed four at a time.
The tree format has one more limit, which no release's client has reached.

Checking order at each level, the first idea, mends only overlapping nodes.

**Attacked.** By reading: understated sizes, repeated refs, long paths and many leaves at once are each bounded, and a builder's largest node is far below the limit.
But a commit opened its root before it waited for its turn, and searches had no turns: [A23](A23-crowd-of-small-requests.md).
