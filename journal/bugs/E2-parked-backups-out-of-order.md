# E2: Clocks that were once fast put parked backups out of order

Fixed. The order needs level 3. Below it, and for what 0.6.0 has filed, `latest` may be old, and policies keep what the order of dates would too.

**Found by** testers of outages and of the core (models).

**How it showed.** After one backup under clocks that were ten minutes fast, an older parked backup became `latest`, and a policy expired the newest. One whose predecessor had been erased was filed before all of its source's.

**Cause.** An order was at least the cell's last, which a fast clock left in the future. In a cut each site counted on from there by itself. The correction of a date knew its place only by the ID of one backup.

**Fix.** A parked backup gets its lasting order at its commit, from what it is known to follow, and by date where nothing is known. See [the design](../last-good-backup.md).

**What failed.** The first version always took the order from the date. Backups of different sources that were parked in one millisecond then changed places, which an existing test showed. An order that is not ahead is now kept.

**Not settled.** The recorded check once listed a parked backup out of order with one catalog cell (seed 13107). This cause fits, but that run was not repeated.

**Cost.** About 30 bytes in the record of a backup that was parked. A source with such backups may be planned up to four times.

**Tests.** `TestR24_ClocksThatWereOnceFastDoNotOrderParkedBackups`, `TestR24_AParkedBackupStaysAfterAllThatItFollowedWhenOneIsErased` and `TestR17_NoPolicyExpiresTheLastGoodBackup`.
