# P17: A leader handed over although all disks were equally slow

Fixed. The leader compares its disk with the longest time for which the commit index has lately stood still.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `TestNoNodeIsDemotedWhenAllAreSlow/slow_disk` failed in 2 of 40 runs. A leader gave up its place, and on disks that take 0.45 s for a sync its cell then had none for several seconds. 0.4.0 has the same code, and failed 1 of 160 runs: the other fixes changed the rhythm of entries and syncs.

**Cause.** The leader watched one entry that its disk lacked, and took the time until that entry's commit for the majority's usual time. A disk that is behind gets to its next entry late. The majority may then be one tick from done, or done, and so seemed to need no time at all.

**Fix.** `cell/diskwatch.go` counts the ticks for which entries wait and the commit index does not move, whichever entries those are. It keeps the longest such stand of this wait and the one before.

**Test.** `TestALeaderIsBlamedOnlyForADiskThatIsSlowerThanTheMajoritys` replays the indexes of a failed run. The whole-node test, unchanged, then passed 120 of 120 runs.

**Attacked.** Under steady load, equally slow disks finish at different moments, so the commit index never stands for long. In a model with syncs of 0.7 s the first fix handed over in 68 of 100 runs, and the old rule in none.
The watched entry's own commit time now counts too, and none did. The test has that case.

**Cost.** A leader whose disk hangs hands over in 1.2 s. Just after the whole cell has stalled it takes about sixteen times that stall: 4.4 s after 0.3 s, and 14 s after 0.9 s.

**A wrong guess.** The write of the commit index on an idle log was suspected first. A trace of the leader's ticks showed that the log was never idle.
