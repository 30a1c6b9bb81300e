# J8: Erased bytes outstayed the receipt's date, and some key shards stay

Fixed, but for a known limit. A parked backup no longer keeps its erased parent's chunks. Shards of an upload that no log remembers still stay.

**Found by** a tester of parking (a model), with `erased-bytes-stay-beside-a-waiting-parked-backup`. The shards were seen by the simulation (`forward` 19818) and the recorded check (13004, 13104).

**How it showed.** A backup that was running at a cut was parked, and waited for an officer. Its parent was erased. West kept all 20 MiB of that, and `gc --wait` exited 0.

**Cause.** The twin keeps an upload open for a parked backup, and that upload still pinned its parent.

**Fix.** Cleanup does not count the parent of such an upload, whose last checkpoint has all the refs that it needs. No command changes, so this also frees what a backup that waited under 0.6.0 has pinned. It costs nothing.

**Test.** `TestJ8_ABackupThatWaitsForAnOfficerKeepsNothingOfItsErasedParent`. Its first forms passed without the fix, since west lacked more of the parked backup than it kept of the erased one.

**What is open.** If a cell loses its log and keeps its `key_dir`, a shard of an upload that only that log knew stays, at 64 bytes. `TestKnownBug_J8_ShardsOfAnUploadThatNoLogRemembersStay` shows it.

Such shards open nothing by themselves: they are random, and only unwrap a key that is in the backup's record. An upload that was never committed or parked has no record anywhere. A parked backup's is on the lost disks.

**Why no node can fix it without an operator's word.**
1. A start on the wrong disks must destroy nothing: the manual has the operator mount the right ones, at any later time.
2. Take two runs. In one, an upload stores its shards and is given up. In the other it is committed or parked an instant later, and this node loses its power before it hears of that. In both, the logs and the marks are then replaced by earlier ones.
3. All that this node can see or ask is the same in both. So whatever destroys the shard in the first does so in the second.
4. In the second, the right disks can still return. Three such nodes have then lost the key of a backup that may be locked for years.

| Way out | Fails because |
| --- | --- |
| Destroy what no log knows, once the cell has all that its twin has | Built. It passed the test of this bug, and destroyed the key of a committed backup in `TestR14_AStartOnOldDataDestroysNoKeyOfALaterBackup` and `TestR16_TheOperatorsWordStartsEmptyCellsAfreshAndSparesTheirKeys`. |
| Destroy after a delay | Step 1 names no time, and 64 random bytes are not worth a backup. |
| Note a commit in the slot | The node of step 2 has not heard of it. |
| Ask the twin | It never hears of a parked backup, and may have gone back too. |
| Take `site accept-old` as the word that the disks are gone | Histories that meet afterwards are merged with their backups. One administrator could also destroy locked backups by it. |
| A new command for that word | It does what wiping the lost disks does, and can destroy a key by mistake. |

Seed 19818 was run six times on the code of 0.6.0 and passed each time, so it has not been traced. By reading, each step that closes a group's secrets also writes the group's tombstone, by which a restarted node destroys its shards. So only a log that lacks the group can leave them.

**Checked again for 0.8.0.** Steps 1 to 4 hold. Step 2 would fail if a commit waited until every holder of a shard had noted it, but a commit must go on with two nodes of a cell down, and a node that has not heard is then the rule.
