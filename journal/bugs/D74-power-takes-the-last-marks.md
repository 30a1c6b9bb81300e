# D74: A loss of power takes the marks of the last second's backups

Partly fixed. A site that loses power, returns on data disks that are about a second old, and cannot reach its twin, still answers without the backups of that second.

**Who found it.** The simulation, in seed 323358 of `alone`.

**How it showed.** A backup was acknowledged 0.35 s after east's disks were copied, and east lost power 0.54 s later. It started on the copies while west was down, and listed the source as empty. Nothing was lost: west had the backup, and east caught up.

**Cause.** A node writes its count of backups just after a commit, and synced it a second later. So disks of any age passed the marks if all that they lacked was of the last second.

**Fix.** A node syncs the count at once, unless it has done so within the last second. Disks now pass only if they lack nothing but backups of that second and have another from it, or if the power fails within moments of the commit.

**What is left to try.** Acknowledge a backup only once both sites' marks cover it, as for [a lock](D62-abandoned-data-passes-the-marks.md). It was not built. It puts a sync on every node and another crossing between the sites into each commit.
Nor would it be enough by itself: the marks count backups and do not name them, and a log counts the commits that are undecided too.

**Tests.** `TestR16_ALossOfPowerDoesNotTakeTheMarkOfASingleBackup` fails without the fix. `TestKnownBug_D74_ALossOfPowerTakesTheMarksOfTheLastSecond` shows the rest. The checker makes no allowance for it.

**Cost.** At most one more sync a second on each node.
