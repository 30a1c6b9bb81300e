# S15: With different cells down at each site, a restore failed

Partly fixed. A gateway reads such chunks from the other site, unless a surviving cell has itself restarted since its twin went.

## How it showed
Cell 0 was down at east, and cell 1 at west. `status` said that every backup could be restored. One with packs in both cells exited 5.

## Cause
The backup could be opened only at west, and a gateway read only from its own site.

## Fix
If a read from another cell fails, and the gateway's own twin does not answer either, it reads from that cell's twin. The client allows this unless it is
tied to a site. With only one cell down the client still changes sites itself, which keeps the chunks off the link.

## Open
A cell that has restarted and not reached its twin since exchanges nothing with the other site (R16). The restore then still exits 5, and `status` says that some backups cannot be restored for now.

## Test
`TestABackupRestoresWithDifferentCellsDownAtEachSite` in `internal/node/tests`, which fails without the fix.

## Cost
A new field in a read's request. Clients of 0.4.0 do not set it, and behave as before.
