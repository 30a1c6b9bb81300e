# J3: A restore sent bytes after the erasure, and a rollback stopped halfway

Fixed. Every write to a socket or a disk checks the lease, and a rollback needs nothing of the backup after its last check.

**Found by** a tester of the client (a model), with `disk-restore-writes-after-the-erasure` and `erased-backup-stays-after-a-rollback`. The S3 download was a lead of the same kind.

**How it showed.** A restore to a stalled NBD server sent 9 MB ten seconds after the erasure. An S3 download sent up to 256 KiB. A rollback that met an erasure while it deleted exited 4 with the erased files in place, and those that they had replaced gone.

**Cause.** The first two checked the lease as they read, and then waited with the bytes. The rollback dropped the replaced files after its first round of renames, and then went on reading the backup.

**Fix.** `snapshot.Output` now takes sockets too. It waits for room, checks the lease, and writes what fits. The NBD client and a block device write through it. So does an S3 connection, under TLS and under the library's buffer, and it keeps the lease until that buffer is empty.

A restore has one last check, in `restore/lastcheck.go`. Both rounds of renames come before it and can be undone together. What the later steps need is read first: the tree's names for `--delete`, the hard links, and the merged folders' attributes.

To make the deletions undoable, by renames into the staging, was weighed. Each volume and quota project would then need a staging only to delete in it.

**The same loss by another way.** A tester of the fix (a model) rolled back a folder that showed one subfolder twice, by a bind mount. Each file was replaced twice, and the undo went through the folders forwards.
So it put back the newer file, and then the erased backup's copy over it, as 0.6.0 does too. The moves are now numbered, and undone from the last to the first.
`TestJ3_AnErasurePutsBackWhatWasReplacedTwiceThroughABindMount` shows it.

**Cost.** With `--delete`, each entry's last name stays in memory. Replaced files keep their space during a second round. A restore that has passed its last check exits 0 even if an erasure is acknowledged before it ends. All its bytes were delivered before.

**Tests.** `TestJ3_AStalledNBDServerGetsNoByteAfterAnErasure`, `TestJ3_AStalledDownloadGetsOnlyWhatTheNetworkHeldAtItsErasure`, `TestJ3_ARollbackThatHasBegunToDeleteEndsWhole` and `TestJ3_AnErasureInTheSecondRoundPutsBackWhatBothReplaced`. No test stalls a block device.
