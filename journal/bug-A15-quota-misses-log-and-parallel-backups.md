# A15: Quotas missed what a source put in the log, and backups that ran side by side

Partly fixed. Log entries are counted, and a site's log holds parallel commits to the quota; two that commit at different sites at the same moment can still pass it.

## How it showed

Under a quota of 1 MiB, 20 Begins with an unknown field put 155 MiB on a site's disks, and 255 backups with large labels 122 MiB. Twelve backups at once committed 6 MiB under a quota of 4.

## Cause

A Begin logged the client's spans whole. A record cost 4 KiB whatever it held, and uploads, checkpoints and withdrawals nothing. A commit was judged outside the log.

## Fix

- Unknown fields of a span are dropped.
- A record is charged the size of its manifest and refset, if that is over 4 KiB.
- Each node counts the Begins, checkpoints and withdrawals of uploads that are not committed, and refuses more past four quotas or 20,000 uploads in an hour.
- A charge names the newest backup that it saw, and the room that was left. The log adds up those committed since, and if they took more than that room has the commit judged again.
  Entries of earlier releases have no such field, and replay as they did.

## What is left

The twin may not refuse a commit (R5), and each home sees the other's only once it is decided. To close that, every commit of a source with a quota would need one site's leave first.
The overrun is at most what the other site commits during one trip across the link, and the next backup is refused. `TestAQuotaHoldsAcrossBothSites` shows it, and is expected to fail.

## Tests

`TestAQuotaCoversWhatABeginLogs` in `internal/node`. In `quota`: `TestTheLogHoldsBackupsSideBySideToTheQuota`, `TestALargeManifestIsCharged` and `TestEntriesThatLeadToNoBackupAreLimited`.
`TestBackupsSideBySideCannotHideFromTheSumForLong` now commits as the twin does, since the home refuses what it relied on. Its limits are the same.

## Cost

A source with a quota pays a scan of its newest records in each commit, and near its quota parallel backups may commit twice over. `Charge` has two more fields.
