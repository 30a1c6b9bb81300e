# S10: Erased chunks stayed on disk beside lost ones

Fixed. Shards of a pack that has had missing slots are judged by their tables, and not by a count.

**Who found it.** The review of 0.4.0.

## How it showed
Three chunks of a merged pack were lost, and another backup in it was erased. `gc --wait` exited 0, and the erased pieces were still on the disks.

## Cause
Compaction compared counts of slots. A shard that had been rebuilt without some hid as many dead ones. In the same way dead slots could hide a lack from the audit.

## Fix
A pack is marked `ragged` when it first has missing slots. Compaction and the audit then read each shard's table and compare sets.

## Test
`TestDeadChunksLeaveAShardThatLacksLostOnes` in `internal/stores/repair`, which fails without the fix.

## Cost
One read of a table for each ragged pack, in each audit and compaction. Its dead bytes never wait for a rewrite.

**Attacked.** Dead nodes kept erased bytes on the running ones: [S18](S18-silent-nodes-held-up-repair.md).
