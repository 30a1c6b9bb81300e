# S17: A bad sector in the table of places kept a node down

Fixed. The table is made again after an I/O error, as after any other damage.

**Who found it.** The review of 0.4.0.

## How it showed
One block of the table rotted on btrfs, which reports that as EIO. Every start failed, though all shards were sound.

## Cause
Only a failed checksum counted as damage.

## Fix
EIO counts too. The table holds nothing that the segments do not. An I/O error in the cell's log or state, or in the key slots, still stops a start with the
file's name: those cannot be made again from the node's own disk, and the error may pass.

## Test
`TestATableWithABadSectorIsMadeAgain` in `internal/stores/shard`, which fails without the fix.

## Cost
A passing error at a start costs one reading of every segment's end.

**Attacked.** The table was removed under stopped nodes, with and without other faults. It was made again each time.
