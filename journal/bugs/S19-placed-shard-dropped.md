# S19: A shard was dropped just after it had got a place

Fixed. A shard of another history goes only if it has no place behind the fence, and has not been put since it was listed.

**Who found it.** A developer who attacked fixes that others had written.

## How it showed
A cell that was made again copied a pack of which a node still had the same shard. Compaction removed it after the pack was registered. `status` was healthy until the next audit, up to ten minutes later.

## Cause
Such a shard keeps its old log's higher index, so neither the fence nor the store's check of that index told the new copy from the old. It was dropped by a judgement from before the fence.

## Fix
It is judged again after the fence, as other strays are, and the store also compares when a shard was put.

## Test
`TestAShardOfAnotherHistoryStaysOnceItHasAPlaceAgain` in `repair`, which fails without the fix.

## Cost
None.
