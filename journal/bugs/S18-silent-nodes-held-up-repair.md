# S18: Dead nodes held up repair and cleanup for good

Fixed. Neither waits for nodes that are dead, unless a backup needs what only they have.

**Who found it.** A developer who attacked fixes that others had written.

## How it showed
- Three nodes of a merged pack died, and the twin had reclaimed one of its chunks. Repair waited for the chunk to be trimmed, and the trim for the repair, so the site never read the pack again.
- One dead pack with three dead nodes kept the erased bytes of up to 255 others on the disks.
- With a node down at each site, the sites did not pool their pieces, though the running nodes had four.

## Cause
Each step demanded that no silent node could have changed its outcome.

## Fix
- After a round of repairs, a node asks the catalogs about the slots that it waited for. Those that no backup reaches are logged as missing and unneeded, and the next round goes on without them.
- A trim judges each pack by itself, and goes on without IDs that only dead nodes could complete. Their entries stay in the index, which is a hint.
- The twin hands over the pieces that it has. If they are too few the chunk is logged as missing, and is sought as any other.

## Tests
`TestDeadChunksOnSilentNodesHoldUpNoRepair`, `TestADeadPackOnSilentNodesLeavesTheOtherDisks` and `TestTheSitesPoolTheirPiecesWithANodeDownAtEach` in `repair` fail without the fix.
`TestChunksThatBackupsReachAreNotGivenUpOnSilentNodes` guards the other side.

## Cost
While a repair waits for such slots, its node has the catalogs scanned for a thirtieth of the time at most. A chunk that neither site can read alone is called lost even if a silent node could complete the pool.
