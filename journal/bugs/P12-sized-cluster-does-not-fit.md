# P12: The manual's own installation could not be planned, and its map not logged

Fixed. A plan takes 8,192 disks a site, and the map may be 6 MiB, which holds all its parts at their limits.

**Who found it.** The review of 0.4.0.

**How it showed.** `init` refused 6,000 disks a site. Grown to that size, the map had room for half the revocations that the manual allows. An administrator could also fill it with policies, so that nobody could be revoked (A16).

**Cause.** The plan's bound was 4,096, and the map is logged as one command, of at most 1 MiB.

**Fix.** The bound is 8,192. The settings' machine alone may log commands of 6 MiB, which the log's records and messages already had room for.

**Tests.** `TestTheSizedInstallationCanBePlanned`, `TestTheLargestMapCanBeLogged`, `TestTheLargestMapsReachEveryMemberAndOutlastPowerLoss`. No cluster of that size was run.

**Cost.** A change of a full map holds cell 0's log up for as long as 6 MiB take to write.

**Rejected.** Logging the map in parts or as changes needs a new format, for a change that comes a few times a day.

**Attacked.** By reading: the deposit of a map ([L13](L13-interrupted-changes.md)) has the same limit as the map's own command, and no more in it. It held.
