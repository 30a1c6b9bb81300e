# D33: A cell that was made again dropped shards that its twin could not give

Fixed. While a cell is copying, or has missing chunks, its nodes keep the shards of unknown packs that they found on their disks.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** East lost its logs and kept its shards, and west lost its shards. East copied west's catalog, and its nodes removed every shard, since the new directory had none of the packs yet.
The backup was lost.

**Cause.** [D5](D5-old-data-destroys-keys.md) let a shard go once its cell had compared itself, which is long before it has the twin's packs.

**Fix.** Such shards stay. Once the copy has logged a pack's chunks as missing, they hand over their pieces as any orphan does.

**Limit.** They go after a third of the compaction deadline, on `gc --wait`, or when the disk is four fifths full: nothing says which of their chunks were erased. The shards of a merged pack serve only the log that names it.

**Tests.** `TestR16_ACellThatIsMadeAgainKeepsTheShardsThatItsTwinCannotGive` in `shapes`, and `TestUnknownShardsStayBesideALossButNotPastTheDeadline` in `repair`. Both fail without the fix.

**Cost.** That space, for that long.
