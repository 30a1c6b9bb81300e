# D59: After a rebuild on emptied machines, a cell's older disks pass for whole

Partly fixed. A replacement is refused without `--accept-loss`, but `status` still says that every backup can be restored.

**Who found it.** A tester of the fix of [D57](bug-D57-copied-packs-raised-no-mark.md).

**How it showed.** A cell of packs at east has had many packs, since reclaimed. Its machines are emptied, state folders too, and it is rebuilt. Four backups are made. While west is down, the cell gets its old data disks back.
`status` says that every backup can be restored, and `site replace west` needs no `--accept-loss`. Twelve packs are lost.

**Cause.** A rebuilt log counts its packs on from its nodes' marks ([D46](bug-D46-older-disks-counted-more-packs.md)), and here there are none. The older log has counted every pack that it ever had, so it passes the new marks.

**Fix.** The guard of `site replace` and `cell replace` no longer rests on the count, which three fixes had changed. Each surviving cell must keep every slot that the catalogs reach, whatever its log and marks say.

**Cost.** One field in a call between nodes. A node of an earlier version ignores it, and answers as before. A replacement walks the roots of every catalog once for each cell that it replaces.
If a catalog answers at neither site, or the walk takes over a minute, the replacement needs `--accept-loss`. The walk has not been timed on a large store.

**Still open.** While the twin is down, `status` takes such a cell for whole. No fix has been tried. A cell that starts without its twin could make the same check, and log that it lacks packs.

**Tests.** `TestR16_DisksThatOutcountNewMarksDoNotPassForTheLastCopy` fails without the fix. `TestKnownBug_D59_StatusTakesDisksThatOutcountNewMarksForWhole` shows the rest.

**Attacked.** It held in 19 runs. With a catalog cell down at both sites a whole survivor is refused, and the message does not name that cell.
