# A15: Quotas missed what a source put in the log, and backups that ran side by side

Fixed. Log entries and records are counted, the logs hold parallel commits to the quota, and a source's repeated restores and renewals share entries of the audit trail.

**Who found it.** The review of 0.4.0.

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

## The audit trail

Under a quota of 32 KiB, a source listed its one backup 800 times, and each node then kept 63 KiB of trail for good. Renewals and denied calls did the same.

Restores may not be refused, each is owed to the trail, and the trail is never pruned. Those three allow no fixed bound, so the fix bounds the rate.
A source with a quota gets up to 10,000 entries a day at each site. Past that, each act, such as restoring one backup under one name, gets one entry at once, and the log counts its repeats. A tick records the count when the day is over.
So a flood cannot hide the restore of another backup. A day's growth is at most some 1 MB and two entries for each backup, where it had no limit.

**Tests.** `TestASourcesRestoresAndRenewalsDoNotGrowTheTrailPastItsQuota` in `access`, and `TestRepeatsPastARationAreCountedInOneEntryWhenTheDayIsOver` in `catalog`.

**Cost.** Of the repeats past the ration, the trail has the number and the last date, up to a day late. A cell that loses its log meanwhile loses the number, but not the entry that announces it.
A command that the log applies twice is counted twice. `Note` has one more field, and the catalog a table.

**What was rejected.** One entry a minute for each backup, for everyone: ordinary restores would lose their own entries. Slowing a source's restores: they are never limited.
