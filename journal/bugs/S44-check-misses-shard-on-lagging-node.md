# S44: `check --read-data` misses a lost key shard on a node that lags

Fixed. A node that finds a slot spoilt catches up with its log before it works out which shards it lacks.

**Who found it.** A developer who ran the whole-node tests with followers that rest more often than they do.

**How it showed.** `TestR14_ACheckOfTheDataReadsEveryShardOfAKey` then failed in 22 of 40 runs. The check had ended and `status` said healthy,
while a holder of a key that had just been written had no shard.

**Cause.** The node compared its slots with its own copy of the catalog. After a long entry a follower rests for up to 100 ms, so that copy could lack the key.
By reading, the node still mends the key once it applies the entry, so the wrong answer lasts as long as the lag.

**Fix.** `keys.scrub` passes a barrier first. If the barrier fails, the node compares as before.

**Test.** `TestR14_ACheckOfTheDataMissesNoKeyShardOnANodeThatLags` fails 15 of 15 runs without the fix. The first test passes 40 of 40 with it.

**Cost.** One barrier, only on a node that has found a slot spoilt.
