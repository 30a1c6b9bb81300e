# D59: After a rebuild on emptied machines, a cell's older disks pass for whole

Open. `site replace` can drop the last copies of acknowledged backups without `--accept-loss`.

**Who found it.** A tester of the fix of [D57](bug-D57-copied-packs-raised-no-mark.md).

**How it shows.** A cell of packs at east has had many packs, since reclaimed. Its machines are emptied, state folders too, and it is rebuilt. Four backups are made. While west is down, the cell gets its old data disks back.
`status` says that every backup can be restored, and `site replace west` needs no `--accept-loss`. Twelve packs are lost.

**Cause.** A rebuilt log counts its packs on from its nodes' marks ([D46](bug-D46-older-disks-counted-more-packs.md)), and here there are none. The older log has counted every pack that it ever had, so it passes the new marks.

**What to try.** A rule that needs no count: the guard demands that each surviving cell keeps every slot that the catalogs reach.

**Test.** `TestKnownBug_D59_DisksFromBeforeARebuildOnEmptiedMachinesPassForWhole`.
