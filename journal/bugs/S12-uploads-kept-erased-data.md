# S12: A hung or interrupted backup kept erased data past the deadline

Fixed. An erased parent is pinned for a bounded time, and no leftover spares a chunk that an erased backup reached.

**Who found it.** The review of 0.4.0.

## How it showed
A dump hung without writing a byte, and its source's last backup was erased. Three deadlines later the chunks were on the disks, and `status` was healthy.
In the same way, what one source's interrupted backup had written stayed for seven days after another source's backup of it was erased.

## Cause
An upload pinned its parent for as long as it was renewed. Leftovers were marked as live, and an erasure dropped only those of its own source.

## Fix
The home ends an upload whose parent was erased a quarter of the deadline ago, or two upload timeouts if that is longer.
Leftovers travel as marks of their own. The sweep spares only those that no erased backup has ever reached, which the pack's `may_wait` remembers.

Chunks that an open upload has itself sent or asked for stay while it runs. Its source has that data, and is saving it.

## Tests
`TestAHungBackupDoesNotKeepItsErasedParentPastTheDeadline` and `TestAnInterruptedBackupDoesNotSpareWhatAnotherSourceErased` in `internal/node/tests`. Both fail without the fix.

## Cost
A backup that runs for 42 hours, by default, after its parent's erasure is ended. Leftovers in packs that were copied from the twin are not spared at that site.

**Attacked.** Read against merging and copied packs, and its scripts were run again. Nothing was found.
