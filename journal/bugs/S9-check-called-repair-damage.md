# S9: `check --read-data` called data under repair damaged

Fixed. Every read of a check waits for repair, and the check exits 5 if that takes too long.

**Who found it.** The review of 0.4.0.

## How it showed
Four of west's disks lost shards during a check, while east was whole. The check exited 1 and marked backups as damaged.

## Cause
Only the first pass waited for repairs. Later reads took an absent chunk for a damaged one, and mending counted a chunk as bad if its shard could not be patched.

## Fix
A read that meets damage asks for the chunks as a client would, which fails while the twin has them, and tries again for 30 seconds.
Mending fails as unavailable for a chunk that is absent here and sound at the twin. The first pass asks about every absent chunk, and not one of each pack.

## Test
`TestChunksThatGoMissingDuringACheckAreNotDamage` in `internal/node/tests`, which fails without the fix.

## Cost
Damaged chunks are read twice more.

**Attacked.** `check --read-data` ran beside a loss, after replacements and after power cuts. It named only what was lost.
