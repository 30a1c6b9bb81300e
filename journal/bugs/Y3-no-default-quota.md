# Y3: Without a quota, one machine could fill the cluster with locked data

Fixed in part, at format level 4. 0.7.0 has it. `TestKnownBug_Y3_OneMachineLocksMuchOfAnEmptyCluster` shows what is left.

**Found by** a developer (a model), among the manual's warnings.

**How it showed.** A machine backed up noise with `--lock 7y` until the cluster was full. Other machines' backups then exited 5, and nobody could erase the noise. No saved backup was lost.

**Cause.** A new cluster has no quota, and a machine's credential may lock for seven years unless it is given a limit.

**Fix.** Only locked noise cannot be undone. Once a site is over 80% full, a locked backup of a source without a quota is charged as if the source had a quota of a tenth of that site's space. The log enforces it as it does any quota. One machine can so still lock 80% of an empty cluster, and the last tenth of one that others have filled to 90%.

A tester (a model) got round the first version by saving a name with `--once` and repeating it with `--lock`. A first lock that a repeat or an S3 client adds later is now judged too, and so is a lock that is longer than the one which the backup has. A day's slack for leap years was dropped, since repeats could add it again and again.

| Other option | Why not |
| --- | --- |
| A default share of the capacity, at all times | It refuses the backups of a small cluster with one large database, while there is room. |
| A shorter default limit on locks | It refuses the seven-year backups that are the product's purpose. |
| Limit the source to the space that is left | Refused uploads take space until the next cleanup. The greedy machine could so push the limit to zero for every other source. |

**Cost.** A locked backup reads its node's own figures. That node asks both sites for theirs once a minute, or when its disk has changed by a 64th. Backups without a lock cost nothing.

**Test.** `TestY3_OneMachineCannotLockAwayTheLastOfTheSpace` replaces the expected failure, whose nodes had 4 MiB each. One shard was a seventh of such a disk, so random placement often found the cell full at 71%, and one refused upload took half of what was left. The new test has larger disks and the same backups. It also tries small backups, the warning, and a quota that lifts the limit.

That test failed once in a full suite: it demanded a refusal at once, of a node whose figures could still be from just under 80%. It now waits out the minute for which they count.
