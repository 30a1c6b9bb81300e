# S24: Key slots that failed their reads were never repaired, and `status` said healthy

Fixed. A node whose slots fail says so, and the keys whose shards it cannot read are rewritten elsewhere.

**Who found it.** A tester of the data path.

**How it showed.** Reads of `keys/slots` failed with EIO on three running nodes. Their site could not open its backups, and `status --wait-healthy` exited 0.

**Cause.** A failed read only asked for the file to be loaded again, which failed too, for ever. What a node lacked was judged by its table in memory. And it answered a failed read as an empty slot, which counts towards a lost key.

**Fix.** `keys/failing.go`. After any failed read, write or sync the node takes no shard and reports its disk, until the whole file has been read again. Shards that cannot be read meanwhile count as lacking, so repair
rewrites their keys. To a reader they are silence.

**What would not do.** Wiping a slot that cannot be read, as is done with a rotten one. The error may pass, and at every node at once.

**Tests.** `TestR14_KeyShardsThatCannotBeReadAreMadeAgainElsewhere` and `TestR14_ReadsThatFailForAWhileLoseNoKey`. Both fail without the fix.

**Cost.** One bad sector in the file keeps a node from taking key shards until its disk is replaced. Three such nodes in a cell of eight stop backups, as three that are down do.
