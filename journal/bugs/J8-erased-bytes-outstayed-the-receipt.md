# J8: Erased bytes outstayed the receipt's date, and some key shards stay

Partly fixed. A parked backup no longer keeps its erased parent's chunks. Shards of an upload that no log remembers still stay.

**Found by** a tester of parking (a model), with `erased-bytes-stay-beside-a-waiting-parked-backup`. The shards were seen by the simulation (`forward` 19818) and the recorded check (13004, 13104).

**How it showed.** A backup that was running at a cut was parked, and waited for an officer. Its parent was erased. West kept all 20 MiB of that, and `gc --wait` exited 0.

**Cause.** The twin keeps an upload open for a parked backup, and that upload still pinned its parent.

**Fix.** Cleanup does not count the parent of such an upload, whose last checkpoint has all the refs that it needs. No command changes, so this also frees what a backup that waited under 0.6.0 has pinned. It costs nothing.

**Test.** `TestJ8_ABackupThatWaitsForAnOfficerKeepsNothingOfItsErasedParent`. Its first forms passed without the fix, since west lacked more of the parked backup than it kept of the erased one.

**What is open.** If a cell loses its log and keeps its `key_dir`, a shard of an upload that only that log knew stays, at 64 bytes. `TestKnownBug_J8_ShardsOfAnUploadThatNoLogRemembersStay` shows it.

Such shards open nothing by themselves: they are random, and only unwrap a key that is in the backup's record. An upload that was never committed or parked has no record anywhere. A parked backup's is on the lost disks.
A node cannot tell the two apart, nor either from a backup of a history that both sites have gone back from. To destroy unknown shards, at once or after a delay, would lose those backups when their disks return, which works today. So that was not built.
A fix needs an operator's word that the earlier disks are gone for good, kept where each node can go by it.

Seed 19818 was run six times on the code of 0.6.0 and passed each time, so why the twin logged no end for that group is still not known.
