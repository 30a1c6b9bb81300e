# F410: A shard that was wiped is reported damaged after a power cut

Fixed. Nothing was lost. The node logged `a stored shard is damaged` for a shard that no backup needed.

**Who found it.** A model, in [a power cut of 1,000 nodes](../where-the-time-goes.md#the-power-cuts). Three nodes logged it. Their disks were not kept, so it is not proved that this was their cause. Two of them named one pack 2 ms apart, which it does not explain.

**Cause.** A dead shard is wiped in place, so its file keeps its size. If power fails before the table of places is next saved, the start finds the same size and trusts the old table. The shard is then listed again, over zeros.
That was reproduced on the disk in memory and on ext4. Removing the shard again clears it.

**A wrong guess.** Rewrites had just begun to use direct writes. But in 68 shutdowns of an ext4 without a flush, 28 of them within a rewrite or a wipe, all 7,322 live shards read back exactly. All 190 reports were of dead shards under a saved table.

**Fix.** The table is saved before a wipe begins, so no saved table lists a shard that is being wiped. The first idea was to save it afterwards, and to load the journal's segments again at a start. Saving first needs no such second step.

**Cost.** One save of the table for each journal, which covers up to 16 segments. If that save fails, as on a full disk, the wipe must still go on, because of its deadline. An empty file then tells the next start to make the table again, unless a later save has succeeded.

**Test.** `TestNoPowerLossLeavesAWipedShardInTheSavedTable` cuts the power at each write, with and without room for the table.
