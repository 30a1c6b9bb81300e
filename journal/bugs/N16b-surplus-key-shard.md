# N16b: A key shard was left on a seventh node

Fixed. A node destroys its shard of a backup's secret if the log names other holders.

**How it showed.** The recorded check counted more key slots than six for each backup, in seeds 6005, 6106, 7011, 8008 and 9004. Where it was looked at, one shard of a live backup lay on two nodes. In 6106 that backup was made as a leader was paused.

**Cause.** A store that gets no answer is repeated on a spare, under the same secret, and only the spare is logged. The paused node then stores its copy too. A node kept every shard of a secret that was open, without asking whether it was a holder.

**Harm.** One slot of 64 bytes, for the backup's life. An erasure wipes every node of the cell, and no node gets two shards of one secret, so no erased key could be read.

**Fix.** A shard of the logged secret is kept only by a node that the wrap names. Any other is treated as closed, under the same proofs: one that was found on the disk goes only once the cell is whole and the key opens without it.
The shortcut that spares a node from examining each new backup now also asks that it holds the shard exactly if it is a holder.

**Weighed.** Telling the silent node to drop it fails just when it is needed. A new secret after each failed store would send all six shards again.

**Test.** `TestR14_AShardOnANodeThatTheLogDoesNotNameIsDestroyed` stores the copy before the commit, and after it. It fails without the fix.

**Cost.** One more look in a map for each backup, on the nodes that hold none of its shards.
