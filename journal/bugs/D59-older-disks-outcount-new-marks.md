# D59: After a rebuild on emptied machines, a cell's older disks pass for whole

Fixed. A replacement is refused without `--accept-loss`, and `status` says that some backups cannot be restored.

**Who found it.** A tester of the fix of [D57](D57-copied-packs-raised-no-mark.md).

**How it showed.** A cell of packs at east has had many packs, since reclaimed. Its machines are emptied, state folders too, and it is rebuilt. Four backups are made. While west is down, the cell gets its old data disks back.
`status` says that every backup can be restored, and `site replace west` needs no `--accept-loss`. Twelve packs are lost.

**Cause.** A rebuilt log counts its packs on from its nodes' marks ([D46](D46-older-disks-counted-more-packs.md)), and here there are none. The older log has counted every pack that it ever had, so it passes the new marks.

**Fix.** The guard of `site replace` and `cell replace` no longer rests on the count, which three fixes had changed. Each surviving cell must keep every slot that the catalogs reach, whatever its log and marks say.

The leader of a cell that has started without its twin makes the same check for `status`, if the site has other cells. It logs nothing. Until it has the result, `status` says that it is not known yet.

The walk first had a minute, after which a whole site needed `--accept-loss`. It now goes on for as long as the catalog's log answers. The request's ticket perishes after two minutes,
so the node remembers the result of a long walk for the client's repeat. The refusal names the catalog that does not answer.

The first version of that check never ended if each site had a different cell running, since a cell that is alone answers no node of the other site. `TestABackupRestoresFromDifferentCellsThatRestartAtEachSite` caught it.

**Cost.** One call and two fields between nodes, and one in a cell's report. A node of an earlier version ignores them, and answers as before. A replacement walks the roots of every catalog once for each cell that it replaces, even with `--accept-loss`.
A cell that is alone repeats the walk every two minutes, or for a tenth of the time at most. If a catalog answers at neither site, the replacement needs `--accept-loss`. The walk has not been timed on a large store.

**Tests.** `TestR16_DisksThatOutcountNewMarksDoNotPassForTheLastCopy`, and the three in `absence/walks_test.go`. Each fails without its part of the fix.

**Attacked.** The guard held in 19 runs.
