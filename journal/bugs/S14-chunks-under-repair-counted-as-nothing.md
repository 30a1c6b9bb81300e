# S14: Chunks under repair counted as nothing

Fixed. Nothing is measured while it is under repair, and wrong counts of a pack's bytes are mended.

**Who found it.** The review of 0.4.0.

## How it showed
With four of east's disks short of shards, a source of 5 MiB was measured as 1 MiB and passed its quota. A cleanup meanwhile left `chunk_bytes` a thousand times too low.

## Cause
Measuring and trimming summed the slots that could be read, and the sums were kept.

## Fix
Both fail as unavailable for a pack that lacks a slot which is not logged as missing. Other packs go on.
`check` logs a pack's true bytes if its tables prove the record wrong, and so does a repair that brings missing slots back.

## Tests
`TestChunksUnderRepairAreNotCountedAsNothing` and `TestACheckMendsAWrongCountOfBytes` in `internal/stores/repair`. Both fail without the fix.

## Cost
While a pack has lost three shards at a site, `gc --wait` exits 5 if it has dead chunks, and so does a backup whose quota has to measure it.

**Attacked.** A backup under a quota was measured beside lost chunks, and a trim beside dead nodes. Neither miscounted.
