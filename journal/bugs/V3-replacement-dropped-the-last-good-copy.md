# V3: A replacement shut out the last good copy of a rotten pack

Fixed.

**Found by** a tester of the operator's tools (a model).

**How it showed.** Three of west's six shards of a locked backup had rotted unread, and east was down and whole. `site replace east` exited 0 without `--accept-loss`.

**Cause.** The check went by what the nodes knew to be missing, and read no shard.

**Fix.** A cell that is to become the last copy reads all its key shards, and its packs for a minute, oldest first (`repair/sample.go`). It refuses if backups reach a chunk that it cannot read. A large store cannot be read in that time, and a full read first would double the time that the cluster has one copy. So the command and `status` say to keep the old disks until the copy is done.

At first no way was built to fetch packs from replaced nodes. It turned out that their `shards` folders, put into the new nodes' empty data folders, are taken up by the search for missing chunks. That [failed for merged packs](F166-old-disks-gave-no-merged-pack.md), so replaced nodes can now lend their chunks.

**Cost.** A replacement takes up to a minute longer. Rot that the minute misses needs those steps by hand, and a second copy of the cell.

**Test.** `TestR8_ASiteIsNotReplacedWhileTheOtherHasRotThatNoReadHasMet`, which also follows the steps.
