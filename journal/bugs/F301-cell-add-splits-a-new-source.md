# F301: `cell add` split a source whose first backup was running or parked

Fixed. A cut-off dump was called normal, a quota was passed, or the running backup failed.

**Who found it.** A tester of the operator's tools (a model), in three ways.

**How it showed.** A catalog cell was added while a source's first backup was running or parked. The source's next backup went to the new cell.

- The first one committed in the old cell and was never a baseline. A dump of 8 bytes after one of 9 MiB was not marked `shrunk`.
- The new cell found nothing in its own site's half of the old one and stopped asking, so the source kept 5 MiB under a quota of 4.
- Under a quota, the running backup exited 1, since the present map gave its source another cell.

**Cause.** Only a committed backup kept a source in its cell.

**Fix.** A source belongs to a cell from the moment that its first backup begins there, at either site. A client that finds no backup listed asks the earlier cells for a running or parked one, and the quota lets a source start in such a cell.

A client of 0.6.0 does not ask, and nobody can while the site that has the first backup is away. So a split must be harmless too. The first backup of a series in a cell is compared with that series in the source's other cells. A cell stops asking earlier ones for their usage only once both sites have denied having any backup, and never stops asking later ones.

**What was rejected.** Counting every open upload. A client with an outdated map opens one in the old cell and gives it up at once, and a second job that saw it would be split from the first. So an upload records whether it keeps its source.

**Cost.** It takes format level 3. Only sources that an added cell would take pay: one more listing before the first backup, one call for the first of each series, and under a quota one call a commit if the source has stayed. That commit exits 5 while the added cell is down at both sites, where the backup could not have begun either.

**Tests.** `TestR17_ARunningFirstBackupKeepsItsSourceInItsCell`, `TestR17_AParkedFirstBackupKeepsItsSourceInItsCell`, `TestR17_ASourceThatIsSplitAfterAllKeepsItsGuardAndItsQuota`.
