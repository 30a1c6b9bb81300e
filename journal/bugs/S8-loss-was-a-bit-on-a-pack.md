# S8: One lost chunk counted against a whole merged pack

Fixed. Only the lost slots are lost, and wrong marks come off by themselves.

**Who found it.** The review of 0.4.0.

## How it showed
A chunk rotted at both sites. Other sources' whole backups in the same merged pack could not be redacted, and were then listed as damaged, so they stopped
expiring. A restart did the same with no loss at all, by pulling dead chunks that the twin had given up.

## Cause
`Lost` was one bit, set on a merged pack and all its members. A failed pull set it too. Only `check --read-data` took a `damaged` mark off.

## Fix
Losses are sets of slots, and count only if a backup reaches them. The old bit is read as "all slots missing", until the leader's search has said which are.
A plain `check` reads the data of a marked backup that looks whole, and takes the mark off if it is. A new leader checks if any backup is marked.

## Tests
`TestR21_ALostChunkLeavesItsNeighboursUsable` in `internal/stores/repair`, and `TestR21_WrongMarksComeOffByThemselves` in `internal/node/tests`. Both fail without the fix.

## Cost
While any backup is marked, each new leader runs a check. A backup whose tree holds a wrong key is read whole by each.

**Attacked.** The same commands as for [S7](S7-lost-keys-had-no-state.md) were tried beside lost chunks. Only `find` was held up, and is mended there.
