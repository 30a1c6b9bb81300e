# F205: A gap that the client does not list is kept for only 30 days

Open. It is what [F119](F119-gap-hidden-among-many-unread-files.md) left.

**Found by** a developer (a model), while fixing that.

**How it shows.** A machine has over 4,096 unreadable paths every night, or over 16 KiB of them and a client of 0.6.0. A further path turns unreadable, which exit 7 names, and a policy expires its last copy. A new client lists missing mounts first, and then folders. A client of 0.6.0 lists no torn files either. A record also has room for only 64 single files, so further torn ones keep no backup, and a crowd of unread ones keeps theirs only while one of the few that stand for it is unread.

**Cause.** A manifest goes through the log, and is bounded. The nodes cannot tell a path that it does not list from a deleted one.

**What was tried.** The list of digests moved the bound. Beyond it, a backup that has lost 25 files or 16 MiB now keeps the one before it for 30 days.

A second attempt gave such a backup a gap of its own, which later ones carried on for as long as they did not list all. That passed the test. But it cannot tell a deletion from a gap: where 25 files came and went ten times, policies kept 11 of 20 backups for good, against 1. It was dropped, since such a machine would fill its quota.

A whole fix would put an entry for each unread file in the tree, which is a new format for every reader.

**Test.** `TestKnownBug_F205_AGapThatTheClientDoesNotListIsHiddenInItsFolder`.
