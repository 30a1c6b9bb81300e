# S20: Two lacks passed for healthy

Fixed. Each cleanup cycle notices slots that backups reach and the cell does not keep, and each report a file of key shards that is cut short.

**Who found it.** A developer who attacked fixes that others had written.

## How it showed
- A pack that 0.4.0 had copied in part stayed so until the daily `check`. Meanwhile `status` was healthy, and `site replace` would have dropped the only copy. A cell of packs whose disks go back and then forward can get there too.
- A truncated file of key shards was missed until the hourly scrub.

## Cause
Only `check` and a backfill compared the catalogs with the directory. [S6](S6-removed-files-go-unnoticed.md) compared the file's name, and not its length.

## Fix
A sweep has every mark in hand. If one is on a slot that is not kept, the cell asks the catalogs, and starts a backfill. A cycle follows seconds after a site starts, and otherwise within the cleanup interval.

## Tests
`TestR21_CleanupFindsChunksThatABackupReachesAndTheSiteDoesNotKeep` in `storage`, which fails without the fix, and `TestAFileOfSlotsThatIsCutShortIsNoticed` in `keys`.

## Cost
One comparison of slots for each marked pack in a sweep, and one `stat` for each report.
