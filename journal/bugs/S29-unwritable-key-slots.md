# S29: Key slots that failed their writes stopped all backups, and `status` said healthy

Fixed. A node is writable again only once the slots' own file has been written.

**Who found it.** A tester of the data path.

**How it showed.** Writes to `keys/slots` failed with EIO on three nodes. A backup tried for five minutes and exited 5, while every `status` said healthy.

**Cause.** After a failed write, the node tried a new file in the same folder, and took its success for the disk's. The slots are written in place, so a new file says nothing of them.

**Fix.** The rule of [S24](S24-unreadable-key-slots.md). After a failed write the whole file is written again in place before the node takes a shard.

**Test.** `TestKeySlotsThatFailTheirWritesAreNotCalledWritable`, which fails without the fix.

**Cost.** A failing node tries its file once a second.
