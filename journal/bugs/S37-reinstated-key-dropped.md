# S37: `reinstate` could exit 0 while one site lacked the backup's key

Fixed. A node catches up with its log before it drops a shard as a removed backup's.

**Who found it.** `TestR13_AReinstatedBackupGetsBackWhatCleanupHasTaken`, which failed once in 200 runs on busy cores.

**How it showed.** After `reinstate`, east was stopped, and west had too few shards of the key.

**Cause.** A node leaves out the shards of removed backups, and answers as if it had stored them. One whose replica had yet to apply the reinstatement did so with the new shards.
That this is what the failed run met is by reading: the run left no log.

**Fix.** A store passes a barrier first if the node would drop any of its shards.
At first that covered only a replica with the removal. One that had applied neither it nor the reinstatement, and had only been told of the erasure, still dropped the shard.

**Tests.** `TestR14_ANodeThatLagsKeepsTheShardOfAReinstatedBackup` and `TestR14_ANodeThatWasOnlyToldOfTheErasureKeepsTheShardOfAReinstatedBackup`. Each fails without its part of the fix.

**Cost.** One more lookup for each shard that is stored.
