# S5: A rebuilt site gave up on chunks, and was healthy

Fixed. A copy keeps the slots that it could not get, as missing, and fetches them when the twin has them again.

**Who found it.** The review of 0.4.0.

## How it showed
West was rebuilt while three of east's nodes ran on empty folders. They got their disks back. `status` was healthy, and west could not restore the backup.

## Cause
A pull registered unreadable slots as reclaimed, or registered nothing. The only record was a mark at the source, which its own repair cleared.

## Fix
- A pull registers every slot that the twin keeps, and names the missing ones. The pack's shards may be empty.
- A backfill ends by asking the catalogs what they reach in the cell. What neither directory keeps is registered as missing, so that it shows as lost.
- `check`, the daily one too, has the site store a pack again if a backup reaches a slot that it does not keep. That mends the packs that 0.4.0 copied in part.

## Tests
`TestR21_ARebuiltSiteFetchesWhatItsTwinCouldNotGiveAtFirst`, `TestR21_PacksThatNeitherDirectoryHasAreLost` and
`TestR21_ACheckFetchesChunksThatABackupReachesAndTheSiteDoesNotKeep` in `internal/node/tests`, and `TestR21_ACopyThatLacksChunksGetsThemWhenTheTwinHasThemAgain` in
`internal/stores/repair`. All fail without the fix.

## Cost
A backfill ends only when every catalog has answered, at either site.

**Attacked.** A pack that 0.4.0 copied in part passed for healthy ([S20](S20-lacks-that-passed-for-healthy.md)), and a rebuilt cell dropped its own last shards ([D33](D33-rebuilt-cell-dropped-last-shards.md)).
