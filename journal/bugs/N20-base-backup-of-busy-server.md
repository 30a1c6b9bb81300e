# N20: The recipe's base backup failed on a busy server

Fixed. The recipe holds a temporary replication slot while it runs.

**Found by** a tester of 0.5.0 (a model), who started from public reports of faults.

**How it showed.** Over three segment switches and checkpoints, `pg_basebackup` failed at its very end: a segment "has already been removed". Nothing was committed, so a large, busy database got no base backup at all.

**Cause.** `--wal-method fetch` collects the WAL at the end, and nothing kept the server from recycling it.

| Option | Verdict |
| --- | --- |
| `wal_keep_size` | A guess at how much is written meanwhile. |
| `--wal-method stream` | Cannot write to standard output. |
| `--wal-method none` | A base backup would be useless once its WAL had expired, even under a lock or a hold. |
| A lasting slot, dropped by a trap | After a kill it would fill `pg_wal`. |
| **A temporary slot in a `psql` session that runs `pg_basebackup`** | It ends with the session. `\copy ... TO PROGRAM` passes a failure on, which `\!` does not. |

**Cost.** `pg_wal` needs room for all that is written during a base backup.

**Test.** `TestThePostgreSQLRecipesBaseBackupOutlastsCheckpoints`, which also checks that a failed `pg_basebackup` commits nothing.
