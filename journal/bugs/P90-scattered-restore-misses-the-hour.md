# P90: a wholly scattered restore from spinning disks misses the hour

**Open.** Each chunk is coded by itself. So each run of chunks from one pack costs two reads, of a table and of the pieces, on each of four disks, or of eight in a wide pack.
On simulated disks with no cache, the sized installation restores 200 servers in an hour only if their runs average about 60 KB in 4+2 packs, or about 120 KB in 8+2.
[Wide packs](../wide-packs.md#figures) has the figures. Nothing is lost or wrong.

No fix has been tried. Keeping the tables on flash would halve the reads. Laying whole chunks on one shard, with parity across chunks, would
make a short run one read, but a dead chunk could then not be wiped without rewriting parity.

The test is `TestKnownBug_P90_AWhollyScatteredRestoreFromSlowDisksMissesTheHour`.
