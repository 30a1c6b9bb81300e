# F205: A gap that the client did not list was kept for only 30 days

Fixed in 0.8.0. It is what [F119](F119-gap-hidden-among-many-unread-files.md) left in 0.7.0.

**Found by** a developer (a model), while fixing that.

**How it showed.** A machine had over 4,096 unreadable paths every night, or over 16 KiB of them and a client of 0.6.0. A further path turned unreadable, which exit 7 named, and a policy expired its last copy. A record also had room for only 64 single files, so further torn ones kept no backup.

**Cause.** A manifest goes through the log, and is bounded. The nodes cannot tell a path that it does not list from a deleted one.

**What failed.** An earlier attempt gave each such backup that had lost 25 files a gap of its own. Where 25 files came and went ten times, policies kept 11 of 20 backups for good, against 1.

**Fix.** The client can tell, since it has its parent's tree. It lists first the paths that the parent has, and says if it has listed them all. If it cannot say so, and a file is gone, the backup gets a blind gap: a tag that stands for no path. Later backups carry that on until one lists everything.
More than 64 single files make one of them a gap. When that one is saved whole, the others are sought again.

**Why a bit was not enough.**

- The parent need not be the backup that the new one stands in for, so the client names it.
- A path is listed on the night that it is lost, and may have no room on the next, when the parent lacks it. So a tag that is neither listed nor mended makes a blind gap too.
- Carrying the path's own tag on would be wrong. If the path came back unseen and was lost again, both backups would have the same tags.

**Cost.** A client of 0.7.0 with that many unread paths keeps a backup for each night with a deletion. A machine on which over 64 different files are torn every night keeps every backup, until one has fewer.

**Tests.** The `TestF205_` tests. Three failed on the earlier code, and one shows that deletions and torn files keep nothing for a new client.
