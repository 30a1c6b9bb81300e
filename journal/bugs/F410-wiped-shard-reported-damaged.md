# F410: A shard that was wiped is reported damaged after a power cut

Open. Nothing is lost. The node logs `a stored shard is damaged` for a shard that no backup needs.

**Who found it.** A model, in [a power cut of 1,000 nodes](../where-the-time-goes.md#the-power-cuts). Three nodes logged it. Their disks were not kept, so it is not proved that this was their cause. Two of them named one pack 2 ms apart, which it does not explain.

**Cause.** A dead shard is wiped in place, so its file keeps its size. If power fails before the table of places is next saved, the start finds the same size and trusts the old table. The shard is then listed again, over zeros.
That was reproduced on the disk in memory and on ext4. Removing the shard again clears it.

**A wrong guess.** Rewrites had just begun to use direct writes. But in 68 shutdowns of an ext4 without a flush, 28 of them within a rewrite or a wipe, all 7,322 live shards read back exactly. All 190 reports were of dead shards under a saved table.

**What to try.** Save the table after a wipe, before its journal is removed, and have a start that replays the journal load its segments again. No fix has been tried, and there is no test yet.
