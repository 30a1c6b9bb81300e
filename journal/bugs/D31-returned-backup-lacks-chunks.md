# D31: A backup that returned to a site lacked the chunks that cleanup had taken there

Fixed. The site fetches every slot that such a backup reaches, in whichever of its cells.

**Who found it.** A developer who attacked fixes that others had written.

**How it showed.** `reinstate` exited 0, `status` was healthy, and with the site that had kept the backup gone, the other could not restore it.
A backup that one catalog cell adopted from newer disks likewise lacked its chunks in the site's other cell.

**Cause.** The fetch copied only packs that were absent, and not reclaimed slots of those that were there. The backfill looked only at the packs of the cell that had restarted.

**Fix.** `serveKeep` in `rebuild/fetch.go` rescues condemned slots and copies reclaimed or absent ones. A fetch uses it, and a backfill ends by sending the refs of its adopted backups to the site's other cells.

**Tests.** `TestR13_AReinstatedBackupGetsBackWhatCleanupHasTaken` and `TestR16_ABackupThatReturnsGetsItsChunksInEveryCell` in `olddisks` fail without the fix.

**Cost.** One more reading of the catalog for each backfill. A cell counts as copying until the site's cells that hold its backups' chunks answer.
