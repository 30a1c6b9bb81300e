# A15: Quotas missed what a source put in the log, and backups that ran side by side

Partly fixed. Log entries and records are counted, and the logs hold parallel commits to the quota, but a source's restores and renewals still grow the audit trail without limit.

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
- That left two commits at different sites, which is what the twelve backups were: a client takes either site, and a twin refuses no commit (R5). So a site may now fill only half of a quota by itself.
  A commit that goes further first reserves the source in the twin's log, and waits for the twin's own commits to be decided. The twin refuses new ones until that upload has ended. If both reserve, site 0 goes ahead.

## Tests

`TestAQuotaCoversWhatABeginLogs` and `TestAQuotaHoldsAcrossBothSites` in `internal/node/tests`. In `quota`: `TestTheLogHoldsBackupsSideBySideToTheQuota`, `TestALargeManifestIsCharged` and `TestEntriesThatLeadToNoBackupAreLimited`.
`TestBackupsSideBySideCannotHideFromTheSumForLong` now commits as the twin does, since the home refuses what it relied on. Its limits are the same.

## Cost

A source with a quota pays a scan of its newest records in each commit, and near its quota parallel backups may commit twice over.
Past half of its quota a commit costs a trip across the link, an entry in the twin's log, and a second measuring. `Charge` has two more fields, and the catalog a command and a table.

**Attacked.** By reading: a reservation ends with its upload, and every call of a source that logs is counted, but for its restores and renewals, which only add to the trail. Its script passed three times.

## What is open

`TestKnownBug_A15_ASourcesRestoresGrowTheTrailPastItsQuota` in `access`: under a quota of 32 KiB, a source lists its one backup 800 times, and a node then keeps 63 KiB of trail, for good.
That is 81 bytes a call, before keys and nonces, on each node of the cell at both sites. A renewal adds an entry too; that is known by reading only.

**Left to try.** Restores may not be refused, and each must be in the trail. So record one `restore` entry a minute for each credential and backup, as is done for `denied`, and count the rest in the next.
A source may have 20,000 backups, so past a budget for each hour its entries would have to name only the source. Refuse a renewal that comes within an hour of the last.
