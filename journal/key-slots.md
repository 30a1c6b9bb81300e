# Key slots

R14 asks that a key's shards be overwritten in place and never pass through a log. The question was how to make
that cheap enough for 10,000 backups a second: twelve shard writes and four reads each.

- **One file of 64-byte slots for each node.** A file for each shard would cost a create, a directory sync and an
  unlink, and an unlink leaves the bytes on the disk. Here a sync of overwritten space took 0.14 ms, and 0.42 ms when
  the file grew, so the file grows by 512 zeroed slots at a time.
- **A batch shares its six nodes**, so it costs six calls and six syncs at each site, however many keys it holds.
- **The wrapped key is in the log.** It is ciphertext under a secret that is not, and it spares the commit a second
  place to look.
- **Closing is judged after a barrier.** The first idea sent the writer's log index along with each shard, so that a
  lagging node would not take an unknown upload for an ended one. Judging only what looks closed, and only after a
  linearizable read, is simpler and costs nothing on the common path.
- **Erasure asks every node of the cell**, not the six that the record names, since a failed write or an earlier
  secret may have left shards elsewhere.
- **And it counts every silent node.** At first it counted only the record's six. With two holders of an earlier
  secret down since before a repair, and two more down at the erasure, it was acknowledged although four disks might
  still give the key (`TestR15_DestroyCountsTheShardsOfEverySecret`). Logging every secret's nodes would be exact,
  but a repeated commit's first secret is in no record, and a log entry for it would be on every backup's path. The price: with
  three nodes of a cell down, all of its erasures wait, and not only those with three shards there.
- **A repair looks again before it logs its wrap.** An erasure could overtake it, and the fresh shards then lay beside a
  logged wrap until each node next examined them (`TestR14_ARepairThatAnErasureOvertakesLogsNoKey`).
- **A holder remembers what it was told to destroy.** A repeat of a commit that was overtaken by both the first try and an erasure had
  the same window, about half a second. A barrier at the gateway would have cost every backup a round. The erasure already visits every
  node, so each stores no shard of an ID that it was told to destroy (`TestR15_ShardsThatAnErasureOvertakesAreNeverStored`).
  At first it kept the last 8,192 IDs in memory, which a restart or a wave of erasures lost. Now it asks its replica, which
  has caught up before a restarted node takes any call, and keeps in memory only the IDs that the replica has yet to see removed.
  A node that was silent at the erasure counts as one of the two shards that may remain.

The first version made all 16 nodes read each new backup's record, to see whether they held a stray shard: 4.3 of
317 CPU-seconds in the baseline's profile. The commit's event now carries the secret that stays open, so a node that
holds nothing else reads nothing.

That also hid a shard that was lost between its writing and its commit, as when a whole site goes back to old disks. One extra scrub, 30 s after a start,
was meant to find those. A commit that came later left the site without the key for up to an hour, while `status` showed it healthy.
The event now names the holders too, so each sees at the commit that it lacks its shard, and that scrub is gone.

The scrub read each slot singly and decoded every backup, which cost 2.5 CPU-seconds where it fell inside a night. It now reads the file in order, and only each
record's wrap.

The file never shrinks. Truncating it would free 64 bytes a backup, and would hand blocks that once held shards back
to the file system.

## File systems that do not write in place

On btrfs all twelve shards of an erased key could be read from the disk's image. `FS_NOCOW_FL` leaves none, but takes only on an
empty file, and is silently ignored on any other. So the node reads the flag back, and moves an older file into a new one. What
the old file left in free space cannot be reached by any write; `fstrim` or time removes it.

ZFS, bcachefs, F2FS and NILFS have no such flag that we rely on. Encrypting the slots under a key on another disk would not help,
since that key outlives each erasure. A new node refuses them, and `key_dir` puts the slots elsewhere, which also keeps them out of
backups of the data folder. A `CACHEDIR.TAG` would keep more backup programs away, but invites cleaners to delete the folder, so
the file gets only the no-dump flag.

A move appends and never replaces. Otherwise a `key_dir` that was dropped from the configs and later put back would wipe the keys
of all backups made in between.
