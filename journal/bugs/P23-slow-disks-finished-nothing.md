# P23: On slow disks, many backups at once finished nothing

Partly fixed. Crowds finish on disks of 0.3 MB/s, and can still fail on 0.1. [Busy disks](../busy-disks.md) has the last fix, and this page the earlier ones. Backups still fail if the log's own sync takes over 20 s.

**Who found it.** A tester, on throttled disks. A developer reproduced it on real processes.

**How it showed.** Sixteen disks wrote 1 MB/s each, and 30 backups of 20 MiB began at once. The disks need two minutes for that. After 200 s each site had filled 1.4 GB, the two had stored 79 and 47 MiB, and no backup had finished.

**Cause.** A pack's shards have 20 seconds, and the disks' queues were longer. Every write timed out and was sent again. The shards that had been given up stayed in the queues and were written, so these never got shorter.

**Fix.**

- A shard whose writer has given up is dropped from the queue, unless it is a repair.
- After a timeout, a node stores its large packs one at a time, and one more for each that is quick (`packs/window.go`). The others wait where no deadline runs, for as long as any pack is stored within a minute.
- If even a single pack times out, the next get two minutes, until one is quick.

Small packs, groups of small backups and redactions do not wait. Nothing changes until a write has timed out.

| Disks | Backups | The disks' own time | All had finished after |
| --- | --- | --- | --- |
| 1 MB/s, first two rules | 30 of 20 MiB | 118 s | 169 s |
| 0.55 MB/s, first two rules | 30 of 12 MiB | 129 s | none in 400 s |
| 0.55 MB/s | 30 of 12 MiB | 129 s | 225 s |

Each is one run. An emptied site copies from its twin on such disks, by the first rule, at about a third of their speed.

**What that left.** At 0.3 MB/s, one group of 8 MB of shards held the log's sync up for over 20 seconds. The cell lost its leader, and backups exited 5.

**Tried.** A random rest after each slow pack did not help there. A cure must bound a group by the time that it takes, from the first one on, or keep the log on another disk.

A simulated disk on which the log's syncs wait behind the shards did not show the fault. At 0.3 MB/s, 24 backups of 4 MiB finished in 89 s, and 30 of 12 MiB in 398 s. At 0.1 MB/s, 24 of 2 MiB took 232 s.
None failed, so there was nothing to judge a cure by.

Shards were then synced in steps of about a second, which began at 256 KiB and doubled while the disk kept up. That was judged on real processes, each with ext4 on a loop device that `qemu-storage-daemon` throttled. Each row is one run on busy cores.

| Disks | Backups | Build | Outcome |
| --- | --- | --- | --- |
| 0.3 MB/s | 30 of 8 MiB | Before | All saved in about 280 s, so this throttle is kinder than the first. |
| 0.1 MB/s | 30 of 4 MiB | Before | All exited 5 within 190 s, for want of a leader or the twin. |
| 0.1 MB/s | 30 of 4 MiB | With steps | 11 were saved, 13 exited 5, and 6 still ran after 600 s. |

In that last run packs timed out in the disks' queues, and some nodes were demoted.

**The steps were undone.** A tester (a model) found that they never grew on disks whose every sync takes over a second, however small. A backup of 48 MiB then took 171 to 198 s, against 27 s under 0.6.0. A cure must tell a disk's delay from its speed.

**Steps that leave out the disk's delay were tried next.** Each step was sized by its sync's time less that of the store's quickest sync, so that a disk which is only late would still let them grow. On the same kind of throttle, at 0.1 MB/s with 30 backups of 4 MiB, one run each, side by side on three busy cores:

| Build | Outcome |
| --- | --- |
| Without steps | All exited 5 within 126 s, for want of a leader or the twin. |
| With these steps | 1 was saved, 21 exited 5, and 8 still ran after 600 s. |

No backup then failed for want of a leader. All 21 failed because their packs timed out in the disks' queues or waited behind those. So a cure must also let fewer packs in from the start. It was not kept, and was not run on disks that are only late.

**Longer deadlines were tried too.** The nodes' limits for an election, a call, a key and a pack were made ten times as long. With syncs of 30 s the simulated backup still failed, now because a node could not confirm with its cell which credentials are revoked. That check guards revocations, so it was left alone. A cure must keep the log's syncs short, and cannot just outwait them.

**Tests.** `TestP23_ACrowdOfWritesNeitherHoldsUpTheLogNorTimesOut`, `TestDisksThatAreFastOrOnlyLateSoonTakeAGroupInOneStep`, `TestADiskThatHangsIsNotWaitedFor`, `TestBackupsFinishOnDisksThatCannotTakeThemAllAtOnce`, `TestTheWindowNarrowsOnlyAfterATimeoutAndWidensAgain` and `TestAPutThatWasGivenUpInTheQueueIsNotWrittenUnlessItIsARepair`.
`TestKnownBug_P23_NoBackupFinishesIfEachSyncOfTheLogTakesHalfAMinute` shows that slowness alone can still fail a backup.

**Cost.** One field between nodes, which earlier versions ignore. After a stall, a node's large packs take a few rounds to reach full speed again. Where most disks of a cell hang, a backup may give up three minutes later than before.
