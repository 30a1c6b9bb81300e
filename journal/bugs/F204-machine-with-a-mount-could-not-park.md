# F204: A machine with a mount could not park without its last backup's key

Fixed. It came with F102's fix, so no release had it.

**Found by** a tester of the fixes to policies (a model).

**How it showed.** In a cut, the site could not open the machine's last backup, and each `--park` exited 5.

**Cause.** A backup waited until it could learn its series' mounts, which only the other site could tell it.

**Fix.** It is parked, and its manifest names the backup whose mounts it was not told. Each later backup names that one too, until it can be opened. Policies keep it for 30 days.

**Cost.** A mount that goes missing in such a cut is named only after the cut.

**Tests.** `TestR24_AMachineWithMountsParksWithoutItsLastBackupsKey`.
