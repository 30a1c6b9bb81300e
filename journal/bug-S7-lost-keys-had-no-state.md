# S7: Lost keys had no state

Partly fixed. A lost key is logged, shown and named, and holds up no check or rebuild; shards on hosts that never answer again are still not called lost.

## How it showed
With three key folders gone at each site, `status` said that no data was at risk. `check` exited 5 for ever, and a rebuild never ended.

## Cause
Any failure to read a key was "unavailable". A cell's figures counted only shards on dead nodes.

## Fix
- A read counts its silent holders. If neither site could reach four shards even with those, the catalog logs the key as lost and marks the backup damaged.
- `status` has `lost_keys` and says `data-lost`. The metric `lockvault_cell_lost_keys` raises `DataLost`. A restore exits 1, and `check` names the backup and goes on.
- The backfill and repair pass over a lost key. The leader goes on trying it, and a new secret ends the loss.
- The leader asks each node which shards it lacks, so `degraded_keys`, `failures_tolerated` and the metrics count those.
- An undecided commit whose key is lost is settled after an hour, as damaged, so that it can be erased. Before that, a client might take it for saved.

## Open
- A silent node is never taken to lack a shard, even if it is being replaced. Declaring that would let it leave the cluster with what may be the last copy.
- `cat --by-name` exits 5 for a name that is not found in a backup newer than one with a lost key. That backup may have had the name, so an older one could be the wrong answer.

## Tests
`TestR21_ALostKeyIsNamedAndHoldsUpNothingElse`, `TestKeysThatAwaitTheTwinCountAsMissingShards`, `TestR8_ABackfillEndsThoughAKeyIsLostAtBothSites` and
`TestR21_ARebuiltSiteFetchesWhatItsTwinCouldNotGiveAtFirst` in `internal/node`. All fail without the fix.

## Cost
A new table in the catalog. A leader's report asks each node one more question, and waits half a second at most.
