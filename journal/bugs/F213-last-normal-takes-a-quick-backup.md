# F213: `last-normal` took a quick backup if other files were added

Fixed in 0.8.0. Release 0.7.0 fixed all but two narrow cases, as follows.

**Found by** a tester of the fixes (a model).

**How it showed.** A quick backup left out 500 files on a day on which 480 others were added. After an attack, `last-normal` gave that backup, although the full one was still kept.

**Cause.** The client compared the backups' totals, so growth elsewhere cancelled what was left out.

**Fix.** The node counts what the predecessor lacks of the files that the new backup and the fuller one both have. If that is much, and the totals hide it, the record names the fuller backup, and the client goes back to it.

**Cost.** One more reading of the changed part of the tree, only for a backup that follows a quick one and has much that is new. Its time was not measured. If that reading fails, the totals decide as before.

**What that left.** A tester of the fixes (a model) still got the quick backup if the attack added two extensions to each name, or if the quick job saw it first and it had also deleted files. In the second case the node leaves it to the totals, which show the difference only against the attacked backup. Counting every time would read all that a quick job leaves out at each full backup.

**Fix in 0.8.0.** Totals no longer decide. `last-normal` gives a backup [of one job](../choosing-between-jobs.md), and exits 2 if several are running.

**Tests.** `TestF213_GrowthElsewhereDoesNotHideWhatAQuickBackupLeftOut` and `TestF213_AnAttackThatAlsoDeletesDoesNotHideWhatAQuickBackupLeftOut`.
