# S2: Repair overwrote whole shards with partial ones

Fixed. Storing a shard only ever adds to the copy that is there.

**Who found it.** The review of 0.4.0.

## How it showed
A site lost two disks while a third node ran on an empty folder, and its twin was still catching up. When the third disk came back,
four shards should have been whole. Ten of twenty locked backups were gone.

## Cause
A second look at a lost pack stored a shard of the slots that could be joined, in place of one that had them all.
The same happened to a damaged shard's sound pieces, and to the shard of a node that returned after a partial one had been placed elsewhere.
A read that failed with an I/O error counted as proof that the piece was gone.

## Fix
- The store keeps an earlier copy's sound pieces of the slots that a new copy lacks, whoever writes it.
- A node that takes over a shard keeps what its old holder can still give.
- A node sends an orphan's pieces of lost slots to the shard's new holder before it drops them.
- A failed read counts as silence, and keeps its copy from being replaced by a smaller one. After an hour of failures it counts as rot,
  or a bad sector at each site would leave a loss undeclared for ever.

Comparing counts with `>=` mended only the first case.

## Tests
`TestRepairKeepsThePiecesThatItCannotJoin` and `TestAReturningNodeHandsOverWhatItsSuccessorCouldNotRebuild` in `internal/stores/repair`;
`TestAPutTakesNoSlotAway` and `TestAPassingDiskErrorDeniesAndDestroysNothing` in `internal/stores/shard`. All fail without the fix.

## Cost
One lookup in the table of places for each put. A reply to `shard.get` has a new field.

**Attacked.** Random mixes of emptied, old and returning disks, with merging and cleanup, lost no piece. Dead nodes held repair up ([S18](S18-silent-nodes-held-up-repair.md)), and compaction could drop a placed shard ([S19](S19-placed-shard-dropped.md)).
