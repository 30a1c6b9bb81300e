# S7: Lost keys had no state

Fixed. A lost key is logged, shown and named, and holds up no check, rebuild or search by name.

**Who found it.** The review of 0.4.0.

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
- Shards on hosts that are gone count as silent until `node remove --accept-loss`, which is audited. A timeout was rejected: it would let a node that was only
  switched off leave the cluster with the last copy.
- A record has a 16-bit tag of its backup's name, keyed by the master secret and the ID. `cat --by-name` passes over an unreadable backup whose tag rules the name out.
  Otherwise it exits 1 and names that backup, since an older one could be the wrong answer. That is always so for a backup of 0.4.0: its name was only under the lost key, so nothing can tell.

## Tests
`TestR21_ASearchByNamePassesALostKey`, `TestR21_ALostKeyIsNamedAndHoldsUpNothingElse`, `TestR21_WhatOnlyDeadHostsHadIsLostOnTheOperatorsWord`, `TestKeysThatAwaitTheTwinCountAsMissingShards`, `TestR8_ABackfillEndsThoughAKeyIsLostAtBothSites` and
`TestR21_ARebuiltSiteFetchesWhatItsTwinCouldNotGiveAtFirst` in `internal/node/tests`. All fail without the fix.

## Cost
A new table in the catalog, and five bytes in each record. With the master secret, old log files can confirm a guess at an erased backup's name, wrongly once in 65,535. A leader's report asks each node one more question, and waits half a second at most.

**Attacked.** Backups, quotas, locks, cases, `gc`, `check` and replacements were tried beside a lost key. `find` stopped at it, and now lists the rest and exits 1 (`TestR21_FindGoesOnPastALostBackup`).
A leaving node with a shard of it stayed with no reason given; `status` now names the way out (`TestR21_ANodeWithAShardOfALostKeyLeavesOnTheOperatorsWord`).
