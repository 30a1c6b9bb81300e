# D5: A start on old data destroyed the keys of later backups

Fixed. A key shard is destroyed only on proof of its end, never because the log does not know it.

**Who found it.** The review of 0.4.0.

**How it showed.** East kept its keys in a `key_dir`, and west was gone. East started once on last week's snapshots, and then on its current disks.
Every backup since the snapshot was listed, and none opened.

**Cause.** A node reconciled its slots as soon as it served reads, and took a secret that its log had not opened for one that had closed.

**Fix.** `keys/proof.go` demands a proof, and keeps the shard for want of one. The cell's own records count only once it has compared itself with its twin, since
an old log goes on: it times out uploads that became backups, and replaces secrets that the right disks name. Shards of packs got the same rule.
A cell that is made again from its twin takes up the secrets that its nodes still hold, instead of drawing new ones. So disks that were only not mounted still open their keys afterwards.

Every place that destroys something, and what it demands:

| Destroys | Where | Proof |
| --- | --- | --- |
| All key shards of a backup | `keys.Destroy`, `keys/proof.go` | The tombstone of its erasure or expiry. |
| The same, on a retired node | `rebuild.CatchUpOnErasures` | A tombstone in the twin's log, read with its quorum. |
| A key shard that the node saw closed, or was given | `keys/proof.go` | The cell has compared itself. |
| A key shard that it found on disk | `keys/proof.go` | The cell is a whole copy, and the log has the end of the shard's upload or group, or another secret that does open the key. |
| A key slot | `slotFile.load` | It fails its checksum. |
| The old file of slots | `keys.Place` | Its bytes are synced in the new one. |
| Chunks | `cleanup`, then `repair` | Two cycles in which no cell marked them. A cell marks only once it has compared itself, and an emptied one no longer gets that far by itself (D4). |
| A shard that the directory does not place on the node | `repair.compactDisk` | The cell has compared itself, and the shard is behind the fence. |
| The table of shards, the index, cleanup's spool | `shard`, `index`, `cleanup` | None: they are made again. |
| A node's log | `cell/verdict.go` | The cell has gone on in another history. |
| What is left of a cell's logs | `cell`, `MayAbandon` | Too few are left for a leader, and the twin serves and is complete. |
| A state that fails its checks | `cell/disk.go` | It is set aside, and removed once the node has a sound one. |
| A high-water mark's level | `rebuild.resetMark` | The cell is current (D9). |

**Tests.** `TestR14_AStartOnOldDataDestroysNoKeyOfALaterBackup`, alone and beside a twin that is as old, `TestR14_ARebuildLeavesTheKeysThatUnmountedDisksName` and `TestR16_AStartOnOldDisksDropsNoShardOfALaterPack`. They fail without the fix.

**Cost.** A shard that no proof ever covers stays, at 64 bytes. A node that finds one reads all records at its start and in the hourly scrub. A cell that serves alone keeps
shards of packs that it does not know, and closed secrets of live backups, until its twin is back or replaced.

A rebuild makes one more call to each node for each batch of keys. If a holder of an earlier secret is down, it waits 20 s; after that the key gets a fresh secret, and the unmounted disks need the twin for it.

**What failed.** Keeping earlier secrets beside the new ones: no repair would move their shards, so four could leave the cell with removed nodes, and outlive an erasure.
"Destroy what has a tombstone" is too wide: an old log buries uploads that became backups. "Destroy the rest once the cell has compared itself" is too wide as
well: the twin may be as old.

**Attacked.** The proofs held, but repair and merging destroyed what the right disks needed ([D32](D32-repairs-on-the-wrong-disks.md)), and so did a rebuild ([D33](D33-rebuilt-cell-dropped-last-shards.md)).
